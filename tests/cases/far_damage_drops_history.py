#!/usr/bin/python3
"""A relay keeps its history while its peers together can continue it.

Relay 2 keeps everything, and is down from block 120. Relay 0 keeps blocks from about 2, and relay 1
from under 325. That block rots at relay 0 while those two are cut from each other. Relay 2 returns
on a slow link, and its roster names a snapshot. --control damages nothing.
"""
import shutil
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, ready, relay, sh, start, verdict
from kit.operators import (
    add_setting,
    command,
    cut_link,
    height,
    lowest_block,
    network,
    own,
    save,
    soon,
    status,
    stop,
)
from kit.stores import flip, padded, place_of

network(3)
add_setting(0, "retain_blocks = 320")
add_setting(1, "retain_blocks = 100")
relays = [relay(i) for i in range(3)]
assert ready(30, 3)
blocks = chain.empty_chain(130)
blocks += chain.run_of(5, blocks[-1], lambda last: padded(last, 900_000))
blocks += chain.empty_chain(285, blocks[-1])
save(blocks[:120], timeout=30)
assert soon(lambda: height(2) == 120, 10)
stop(relays[2])
for first in range(120, 420, 50):
    save(blocks[first : first + 50], timeout=30)
assert command(1, "snapshot", "--update-roster", "--depth", 90).returncode == 0
shutil.copy(own(1), own(2))

cut_link(0, 1)
if not CONTROL:
    file, at = place_of(0, blocks[324])
    flip(file, at + 90)
    start("reader", "tessera-client", "follow", "--roster", ROSTER, "--history", 200)
    assert soon(lambda: status(0)["store"]["damaged_blocks"], 120)
    time.sleep(11)

sh("ip link set lo gso_max_segs 1")
sh("tc qdisc add dev lo root tbf rate 5mbit burst 64kb latency 100ms")
relay(2)
back = soon(lambda: height(2) == 420, 60)
time.sleep(2)
lowest = [lowest_block(i) for i in range(3)]
verdict(back and lowest[2] == 1, f"relay 2 is at {height(2)}; the relays keep blocks from {lowest}")
