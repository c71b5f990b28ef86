#!/usr/bin/python3
"""A pool with a hidden address is told of a success only for a block that two relays hold.

Both relays have started from a snapshot that is 10 blocks deep, and hold no block below it. The
pool submits one of those, which is an ancestor of their tip. --control submits one above it.

--damaged: the relays have all blocks instead, but that one has rotted on both disks, and no
upload gets through to mend it. --lagging: a third relay is cut off with that block as its tip.
--tip: the rotten block is their tip, which they mend from memory unless their disks are --full.
--next: its child comes during the call. --hijack: the public address is cut off.
"""
# Variant: --damaged
# Variant: --damaged --lagging
# Variant: --damaged --tip
# Variant: --damaged --tip --next
# Variant: --damaged --tip --hijack
# Variant: --damaged --tip --full
# Variant: --damaged --tip --full --hijack
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

from kit.bridges import call, cut, ports
from kit.disks import fill, small_disk
from kit.followers import padded_chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    output,
    ready,
    relay,
    sh,
    start,
    until,
    verdict,
)
from kit.operators import add_setting, command, height, make_new, network, own, save, status, stop
from kit.stores import data, flip, logs, place_of

LACKED = 29 if "--tip" in sys.argv else 14
FULL = "--full" in sys.argv
MENDS = "--tip" in sys.argv and not FULL
count = 3 if "--lagging" in sys.argv else 2
network(count)
if FULL:
    for i in range(2):
        small_disk(data(i), 16)
relays = [relay(i) for i in range(count)]
assert ready(relays=count)
made = padded_chain(30, 2000)
save(made[:15])
if count == 3:
    assert until(lambda: all(height(i) == 15 for i in range(3)), 10)
    cut(ports("mesh_addresses")[2])
save(made[15:], "--relay", 0)
flags = "--key", DIR / "net/pool.key", "--bind", "127.0.0.2", "--hidden-bind", "127.0.0.3"
pool = start("pool", "tessera-client", "bridge", "--roster", ROSTER, "--rpc", 8404, *flags)
assert until(lambda: "fresh" in output("pool"), 15)
if "--damaged" in sys.argv:
    for i in range(2):
        file, at = place_of(i, made[LACKED])
        flip(file, at + 1000)
        if FULL:
            fill(data(i))
    assert until(lambda: all(status(i)["store"]["scrub"]["faults_found"] for i in range(2)), 30)
    sh(
        "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip"
        " t in ip saddr { 127.0.0.2, 127.0.0.3 } udp length > 1000 drop'"
    )
else:
    assert command(0, "snapshot", "--update-roster", "--depth", 10).returncode == 0
    shutil.copy(own(0), own(1))
    for i in 1, 0:
        stop(relays[i])
        make_new(i)
        add_setting(i, "retain_blocks = 100")
        relay(i)
        assert command(i, "status", "--wait", 30).returncode == 0
        assert status(i)["store"]["lowest_block"] == 21

block = made[24 if CONTROL else LACKED]
if "--hijack" in sys.argv:
    sh("nft add rule ip t in ip saddr 127.0.0.2 meta l4proto udp drop")
answer = ThreadPoolExecutor().submit(call, 8404, "submitblock", block.raw.hex())
if "--next" in sys.argv and not until(answer.done, 2):
    save(padded_chain(1, 10, made[-1]))
said = answer.result() if until(answer.done, 6) else "nothing"
pool.kill()
stored = [any(block.raw in log.read_bytes() for log in logs(i)) for i in range(2)]
verdict(
    (said in (None, "duplicate")) == all(stored) == (CONTROL or MENDS),
    f"submitblock says {said}, and the disks have it: {stored}: {output('pool')[-300:]}",
)
