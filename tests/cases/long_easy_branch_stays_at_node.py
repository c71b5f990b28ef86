#!/usr/bin/python3
"""With --node-rpc alone, the bridge gives the relays a node's best chain if it forks within 100.

The relays' chain has got harder over its last 25 blocks. The node's forks 25 back, has not, and has
more work with its 150 blocks, from the 146th on. --control: the relays' is three blocks shorter, so
the node's overtakes with its 98th.
"""
from kit import chain
from kit.bridges import relay_status, save, start_bridge
from kit.harness import CONTROL, output, until, verdict
from kit.retargets import fast_branch, grow, relays_on_slow_chain, serve_chain

slow = relays_on_slow_chain()
hard = fast_branch(slow, 29)
hard += grow(hard[-1], 3 if CONTROL else 6, 1, 0x2007FFFF, 1)
assert save(hard).returncode == 0
best = [chain.GENESIS, *slow[:10], *hard]
serve_chain(9001, lambda: best, [*slow, *hard])
start_bridge("--node-rpc", "http://127.0.0.1:9001")
best = [chain.GENESIS, *slow[:10], *grow(slow[9], 150, 10, tag=2)]
good = until(lambda: relay_status(0)["tip"]["hash"] == best[-1].hash, 60)
verdict(
    good,
    f"the relays are at {relay_status(0)['tip']['height']}, the node at 160. The bridge said last:"
    f" {output('bridge').splitlines()[-1]}",
)
