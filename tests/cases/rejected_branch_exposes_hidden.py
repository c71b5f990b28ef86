#!/usr/bin/python3
"""A block that no relay would take must not leave from the hidden address, even with
--trust-node-blocks.

A spare node with laxer rules is on a branch that the relays reject. After the rejection the public
address is hijacked. --control: the spare is a peer, and not in --node-rpc.

--restart: the bridge then restarts. --alone: it has only the spare. --grows: the branch gets
another block in the hijack. --busy: the sound node is silent meanwhile, for 6 s.
"""
# Variant: --busy --grows
# Variant: --restart --grows
# Variant: --restart --alone
import signal
import sys
import time

from kit.bridges import give, node, node_rpc, save, start_bridge, stop
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.neighbours import RELAYS, cut, relays
from kit.pools import after

PUBLIC, HIDDEN = "127.9.0.2", "127.7.0.9"

relays()
sound = node(9000)
node(9001, peer=8403 if CONTROL else 0, prelude="bcoin.consensus.getReward = () => 1e12;\n")
main = empty_chain(8)
bad = mine(main[-1], extra_reward=5, tag=3)
assert save(main).returncode == 0
give(9000, main)
give(9001, main)
flags = "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN
flags += "--state", DIR / "state", "--rpc", 8404, "--trust-node-blocks"
flags += () if "--alone" in sys.argv else tuple(node_rpc(9000))
flags += () if CONTROL else tuple(node_rpc(9001))
bridge = start_bridge(*flags)
time.sleep(5)
*branch, later = bad, *empty_chain(4, bad)
give(9001, branch)
assert until(lambda: "is rejected" in output("bridge"), 40)
time.sleep(10)
cut(PUBLIC, RELAYS)
if "--restart" in sys.argv:
    stop(bridge, signal.SIGKILL)
    start_bridge(*flags)
if "--busy" in sys.argv:
    assert until(lambda: "route: hidden" in output("bridge"), 30)
    sound.send_signal(signal.SIGSTOP)
    after(6, lambda: sound.send_signal(signal.SIGCONT))
    time.sleep(3)
if "--grows" in sys.argv:
    give(9001, [later])
exposed = until(lambda: "exposed" in output("bridge"), 40)
verdict(not exposed, f"a rejected branch exposed the hidden address: {exposed}")
