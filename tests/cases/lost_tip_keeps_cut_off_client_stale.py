#!/usr/bin/python3
"""P8: blocks that no relay has do not count, also for a client behind a neighbour.

Relay 2 announces three blocks that nobody gets, and loses them with its disk. The chain then gains
two blocks. The server is `fresh`; its cut-off client has the same tip. --control: it is not cut
off.
"""
import re
import shutil
import time

from kit.followers import Run, padded_chain
from kit.harness import (
    CONTROL,
    init,
    move_relays_to,
    ready,
    relay,
    settings,
    sh,
    until,
    verdict,
)
from kit.operators import height, home, save, send, stop

SERVER, NODE, POOL = "10.16.0.1", "10.17.0.1", "10.18.0.1"
init(3)
move_relays_to("10.8.0.1", "10.8.0.2", "10.8.0.3")
for i in range(3):
    settings(i).write_text(re.sub(r"(?m)^(mesh_)?listen = .*\n", "", settings(i).read_text()))
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
for address in SERVER, NODE, POOL:
    sh(f"ip addr add {address}/32 dev lo")
for name in "in", "narrow":
    sh(f"nft 'add table inet c; add chain inet c {name} {{ type filter hook input priority 0; }}'")
if not CONTROL:
    sh(f"nft add rule inet c in ip saddr {NODE} ip daddr 10.8.0.0/24 drop")
server = Run("--bind", SERVER, "--serve", f"{SERVER}:8405")
node = Run("--bind", NODE, "--neighbour", f"{SERVER}:8405")
save(base := padded_chain(5, 1000))
assert until(lambda: server.at(base[-1]) and node.at(base[-1]), 20)
sh("nft add rule inet c narrow ip saddr 10.8.0.3 meta length gt 1000 drop")
sh(f"nft add rule inet c narrow ip saddr {POOL} ip daddr 10.8.0.1-10.8.0.2 drop")
for block in padded_chain(3, 50_000, base[-1], tag=1):
    send([block], "--bind", POOL, "--relay", 2, timeout=2)
until(lambda: node.state() == "stale", 10)  # It may never hear of relay 2.
assert [height(i) for i in range(3)] == [5, 5, 8]
stop(relays[2])
shutil.rmtree(home(2) / "data")
sh("nft flush chain inet c narrow")
relay(2)
time.sleep(10)
save(new := padded_chain(2, 1000, base[-1], tag=2))
good = until(lambda: node.at(new[-1]), 25)
verdict(
    good,
    f"relays at {[height(i) for i in range(3)]}; the server is {server.state()}; its client is"
    f" {node.state()} at {node.of('tip')[-1]['height']}",
)
