#!/usr/bin/python3
"""A node whose chain has a block that the relays have rejected gets none of the pool's calls.

The bridge is restarted when that block is 105 blocks back. --control: it is 50 back. With
--snapshot it starts anew, and the roster names a snapshot that is 50 deep.
"""
# Variant: --snapshot
import shutil
import sys
import time

from kit.bridges import call, give, node, node_rpc, save, start_bridge, tail
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.neighbours import relays, stop
from kit.operators import command

relays()
node(9000)
node(9001, prelude="bcoin.consensus.getReward = () => 1e12;\n")
main = empty_chain(8 + (50 if CONTROL else 105))
bad = mine(main[7], extra_reward=5, tag=3)
give(9000, main[:8])
give(9001, [*main[:8], bad, *empty_chain(120, bad)])
assert save(main[:8]).returncode == 0
flags = "--rpc", 8404, "--state", DIR / "state", *node_rpc(9000), *node_rpc(9001)
bridge = start_bridge(*flags)
assert until(lambda: "is rejected" in output("bridge"), 20)
assert save(main[8:]).returncode == 0
assert until(lambda: call(8404, "getbestblockhash") == main[-1].hash, 30)
stop(bridge)
if "--snapshot" in sys.argv:
    shutil.rmtree(DIR / "state")
    assert command(0, "snapshot", "--update-roster", "--depth", 50).returncode == 0
start_bridge(*flags)
time.sleep(3)
good = until(lambda: call(8404, "getbestblockhash") == main[-1].hash, 40)
work = call(8404, "getblocktemplate", {"rules": ["segwit"]})
verdict(
    good,
    f"the valid chain is at {main[-1].height}, the pool is told {call(8404, 'getblockcount')},"
    f" template {work.get('height', work)}; {tail('bridge', 1)}",
)
