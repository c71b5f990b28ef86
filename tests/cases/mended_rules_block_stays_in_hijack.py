#!/usr/bin/python3
"""P1: a hijacked pool's valid block gets out by its hidden address.

The relays' validators are out of date, and reject the block of the pool's node. They are upgraded
and the relays restart. The public address is hijacked meanwhile. The pool then mines a child, and
submits both to the bridge. --control: the node gets the first block only after the upgrade.
--to-node: the pool submits to its node alone, whose blocks the bridge trusts. --child: it submits
only the child. --peer: the node is in no --node-rpc.
"""
# Variant: --to-node --peer
# Variant: --to-node
# Variant: --child --peer
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from kit.bridges import (
    call,
    give,
    node,
    node_rpc,
    relay_height,
    save,
    start_bridge,
    stop,
    validate_by,
)
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, DIR, init, output, ready, relay, until, verdict
from kit.neighbours import RELAYS, cut

PUBLIC, HIDDEN = "127.9.0.2", "127.7.0.9"
NEW_RULES = "bcoin.consensus.getReward = () => 1e12;\n"
init()
validators = [node(9010 + i) for i in range(2)]
for i in range(2):
    validate_by(i, 9010 + i)
relays = [relay(i) for i in range(2)]
assert ready(20)
node(9000, peer=8403, prelude=NEW_RULES)
main = empty_chain(8)
first = mine(main[-1], extra_reward=5, tag=3)
assert save(main).returncode == 0
give(9000, main)
flags = "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN
to_node = "--to-node" in sys.argv
flags += ("--trust-node-blocks",) * to_node
bridge = start_bridge(*flags, "--rpc", 8404, *([] if "--peer" in sys.argv else node_rpc(9000)))
time.sleep(5)
if not CONTROL:
    give(9000, [first])
    assert until(lambda: "is rejected" in output("bridge"), 40)
for i in range(2):
    stop(relays[i], signal.SIGTERM)
    stop(validators[i])
cut(PUBLIC, RELAYS)
for i in range(2):
    node(9010 + i, prelude=NEW_RULES)
    give(9010 + i, main)
    relay(i)
assert ready(20)
time.sleep(8)
give(9000, [first])
for block in [first] * ("--child" not in sys.argv) + [mine(first, tag=3)]:
    ThreadPoolExecutor().submit(call, 9000 if to_node else 8404, "submitblock", block.raw.hex())
    time.sleep(0.5)
out = until(lambda: relay_height(0) == 10, 35)
bridge.kill()
verdict(out, f"the pool is at height 10, and the relays at {relay_height(0)}")
