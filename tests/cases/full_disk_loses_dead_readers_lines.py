#!/usr/bin/python3
"""If `follow --ordered` ends and finds its pipe closed, its next run repeats the last lines.

The reader dies with all lines unread, and a full disk ends the client at the next block.
--control: the disk has room, so the closed pipe ends it.
"""
import time

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, DIR, sh, until, verdict
from kit.meters import submit_all
from kit.neighbours import relays

DISK = DIR / "disk"
FLAGS = "--state", DISK / "state", "--blocks", DISK / "blocks", "--ordered", "--from", 1

relays()
sh(f"mkdir {DISK} && mount -t tmpfs -o size=4m tmpfs {DISK}")
blocks = chain.empty_chain(5)
submit_all(blocks[:4])
first = Run(*FLAGS, reads=False).process
assert any(b'"fresh"' in line for line in first.stdout)
time.sleep(3)  # Its `route` line would find the pipe closed.
first.stdout.close()
if not CONTROL:
    sh(f"head -c 5000000 /dev/zero >{DISK}/filler 2>/dev/null || true")
submit_all(blocks[4:])
assert first.wait(10) == 2
(DISK / "filler").unlink(missing_ok=True)

second = Run(*FLAGS)
assert until(lambda: second.at(blocks[-1]), 15)
sh(f"umount -l {DISK}")
heights = [line["height"] for line in second.of("connect")]
verdict(heights == [1, 2, 3, 4, 5], f"the next run connected {heights}")
