#!/usr/bin/python3
"""`--state` remembers the blocks that pool software has submitted, so that they may leave from the
hidden address. The public address is hijacked, and a sync takes 1 s. The bridge is killed as soon
as `submitblock` has answered `null`, and restarted. The relays must have the block within 30 s.

--early: it is killed before the answer, once the node and the file have the block.
--full: instead, its disk is full, and both lines are cut until the restart.
--power: so they are, and its power fails after the answer.
--stuck: the hidden line works, and no sync ends. The block must get out with no restart.
--control: syncs are quick.
"""
# Variant: --early
# Variant: --full
# Variant: --power
# Variant: --stuck
import atexit
import subprocess
import sys

from kit import chain
from kit.bridges import call, relay_height, save, stop
from kit.disks import SLOW, fill, slow_syncs, small_disk
from kit.harness import CONTROL, DIR, ROSTER, output, start, until, verdict
from kit.neighbours import RELAYS, cut, relays, uncut
from kit.pools import FullerNode, background
from kit.power import Disk

PUBLIC, HIDDEN, DISK = "127.9.0.2", "127.7.0.9", DIR / "disk"
EARLY, FULL, POWER, STUCK = (f"--{way}" in sys.argv for way in ("early", "full", "power", "stuck"))

DISK.mkdir()
if FULL:
    small_disk(DISK, 8)
if POWER:
    disk = Disk(DISK)
    atexit.register(subprocess.run, ["umount", "-l", DISK])
    disk.arm()
base, own = blocks = chain.empty_chain(2)
node = FullerNode(8332, blocks)
relays()
assert save([base]).returncode == 0
words = "tessera-client", "bridge", "--roster", ROSTER, "--key", DIR / "net/pool.key", *node.flags
words += "--state", DISK / "state", "--rpc", 8404, "--bind", PUBLIC, "--hidden-bind", HIDDEN
bridge = start("first", *words, env=slow_syncs(100 if STUCK else 1))
assert until(lambda: node.chain[-1] == base.hash, 15)
cut(PUBLIC, RELAYS)
assert until(lambda: "route: hidden" in output("first"), 20)

if FULL or POWER:
    cut(HIDDEN, RELAYS)
if FULL:
    fill(DISK)
elif not CONTROL:
    SLOW.touch()
if EARLY:
    background(lambda: call(8404, "submitblock", own.raw.hex()))
    assert until(lambda: node.chain[-1] == own.hash, 10)
    mined = DISK / "state/mined"
    until(lambda: mined.exists() and bytes.fromhex(own.hash)[::-1] in mined.read_bytes(), 0.7)
else:
    answer = call(8404, "submitblock", own.raw.hex())
    assert answer is None and node.chain[-1] == own.hash
if not STUCK:
    if POWER:
        disk.cut()
    stop(bridge)
    SLOW.unlink(missing_ok=True)
    if POWER:
        assert disk.restore() == "synced"
    if FULL or POWER:
        uncut(HIDDEN, RELAYS)
    start("second", *words)
is_out = until(lambda: relay_height(0) == relay_height(1) == 2, 30)
verdict(is_out, f"the relays {'have' if is_out else 'lack'} the block")
