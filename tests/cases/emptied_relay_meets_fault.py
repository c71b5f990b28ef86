#!/usr/bin/python3
"""An emptied relay with `retain_blocks` comes back, with all that it is to retain.

FAULT=link: its link to the only peer with old blocks is down for 10 s.
FAULT=restart: it restarts during the refill, while the only peer with old blocks is down for 6 s.
FAULT=lost: the roster's snapshot is on a branch that has lost, and the peers keep every block.
--control leaves the fault out.
"""
import os
import shutil
import time

from kit import chain
from kit.harness import CONTROL, DIR, ready, relay, sh, until, verdict
from kit.meters import submit_all
from kit.operators import (
    add_setting,
    command,
    cut_link,
    headline,
    height,
    home,
    is_ready,
    lowest_block,
    network,
    save,
    soon,
    stop,
)

# Variant: FAULT=restart
# Variant: FAULT=lost

FAULT = os.environ.get("FAULT", "link")
RETAINED, LENGTH = {
    "link": ((300, 100_000, 100), 450),
    "restart": ((300, 100_000, 100), 8000),
    "lost": ((100, 0, 0), 5000),
}[FAULT]

network(3)
for i, retained in enumerate(RETAINED):
    add_setting(i, f"retain_blocks = {retained}")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
blocks = chain.empty_chain(LENGTH)
submit_all(blocks, "--key", DIR / "net/pool.key")
named = blocks[-90]
if FAULT == "lost":
    save([named := chain.mine(blocks[-1], tag=0 if CONTROL else 1)], timeout=30)
assert soon(lambda: all(height(i) == max(LENGTH, named.height) for i in range(3)), 30)
assert FAULT == "lost" or soon(lambda: lowest_block(2) > 1, 20)
for i in range(3):
    assert command(i, "snapshot", "--update-roster", "--block", named.hash).returncode == 0
if FAULT == "lost":
    blocks += chain.empty_chain(160, blocks[-1])
    submit_all(blocks[LENGTH:])

stop(relays[0])
shutil.rmtree(home(0) / "data")
if FAULT == "link" and not CONTROL:
    cut_link(0, 1)
emptied = relay(0)
if FAULT == "link":
    time.sleep(10)
    sh("nft flush ruleset")
if FAULT == "restart":
    assert until(lambda: height(0) > 0, 30)
    stop(relays[1])
    if not CONTROL:
        stop(emptied)
        relay(0)
    time.sleep(6)
    relay(1)

back = soon(lambda: is_ready(0) and height(0) == len(blocks), 60)
verdict(
    back and lowest_block(0) <= len(blocks) - RETAINED[0] + 1,
    f"relay 0 has {lowest_block(0)} to {height(0)} of {len(blocks)}: {headline(0)}",
)
