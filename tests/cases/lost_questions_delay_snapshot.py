#!/usr/bin/python3
"""An emptied relay must go on asking for the snapshot while its questions are only lost.

A full queue on a thin link loses or delays them. Here the first 32 are dropped, which are those of
four attempts. A rest after each would take a minute.
"""
import shutil
import time

from kit import chain
from kit.harness import ready, relay, sh, verdict
from kit.operators import (
    add_setting,
    command,
    height,
    home,
    lowest_block,
    network,
    own,
    save,
    soon,
    stop,
)

SNAPSHOT_REQUEST = "@th,72,8 0x44"
network(2)
for i in range(2):
    add_setting(i, "retain_blocks = 100")
relays = [relay(i) for i in range(2)]
assert ready(20)
blocks = chain.empty_chain(500)
for first in range(0, 500, 50):
    save(blocks[first : first + 50], timeout=30)
assert soon(lambda: lowest_block(0) > 1, 20)
assert command(0, "snapshot", "--update-roster", "--depth", 100).returncode == 0
shutil.copy(own(0), own(1))
stop(relays[1])
shutil.rmtree(home(1) / "data")
sh(
    "nft 'add table inet loss; add chain inet loss in { type filter hook input priority 0; };"
    f" add rule inet loss in meta l4proto udp {SNAPSHOT_REQUEST} numgen inc mod 9999 < 32 drop'"
)
began = time.monotonic()
relay(1)
good = soon(lambda: height(1) == 500, 40)
verdict(good, f"height {height(1)} of 500 after {time.monotonic() - began:.1f} s")
