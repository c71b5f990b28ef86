#!/usr/bin/python3
"""The bridge hangs up when its service bits change. A node connects while the relays hold too few
blocks for either bit, and they then come to hold over 288.
"""
from kit import chain
from kit.bridges import save, start_bridge
from kit.core_peer import RECENT_BLOCKS, CorePeer
from kit.harness import init, ready, relay, settings, until, verdict
from kit.operators import add_setting, lowest_block, stop

init()
for i in (0, 1):
    add_setting(i, "retain_blocks = 100")
relays = [relay(i) for i in (0, 1)]
assert ready()
best = chain.empty_chain(800)
for first in range(0, 500, 50):
    assert save(best[first : first + 50]).returncode == 0
assert until(lambda: min(map(lowest_block, (0, 1))) > 500 - 280, 20)
for i in (0, 1):
    stop(relays[i])
    settings(i).write_text(settings(i).read_text().replace("blocks = 100", "blocks = 1000"))
    relay(i)
    assert ready(20)
start_bridge()
node = CorePeer(best[:500])
node.addnode(period=1)
assert until(lambda: node.links, 10) and not node.offered[0] & RECENT_BLOCKS
assert save(best[500:]).returncode == 0
verdict(
    until(lambda: node.offered[-1] & RECENT_BLOCKS and node.height() == 800, 40),
    f"the relays hold {lowest_block(0)} to 800, and the node was told {node.offered}",
)
