#!/usr/bin/python3
"""A client that stores its history on a slow disk reports each new block within 5 s (P2), after its
file, and is `fresh` without that history.

Each sync takes 100 ms more, and the chain has 3,000 empty blocks. --missed: it has missed them, and
is `fresh` only once it has their files. --control: with `--history 0`.
"""
# Variant: --missed
import sys
import time

from kit import chain
from kit.disks import SLOW, slow_syncs, small_disk
from kit.followers import Run, untold
from kit.harness import CONTROL, DIR, until, verdict
from kit.meters import submit_all
from kit.neighbours import relays

MISSED = "--missed" in sys.argv
BLOCKS = DIR / "blocks/0"
small_disk(BLOCKS.parent, 100)
relays()
*old, new = chain.empty_chain(3001)
flags = "--blocks", BLOCKS, "--state", DIR / "state", *(["--history", 0] if CONTROL else [])
submit_all(old[:1])
if MISSED:
    first = Run(*flags)
    assert until(lambda: first.at(old[0]), 10)
    first.end()
submit_all(old[1:])
early = []


def check_files(run, line):
    if line["event"] in ("tip", "block") and not (BLOCKS / f"{line['hash']}.raw").exists():
        early.append(line)
    if MISSED and line.get("state") == "fresh" and untold([run], old[1:]):
        early.append(line)


SLOW.touch()
client = Run(*flags, env=slow_syncs(0.1), on_line=check_files)
time.sleep(5)
submit_all([new])
came = until(lambda: any(tip["hash"] == new.hash for tip in client.of("tip")), 5)
came = came and (MISSED or until(lambda: client.at(new), 5))
SLOW.unlink()
owed = [] if CONTROL else old[1:] if MISSED else old[-2880:]
whole = until(lambda: client.at(new) and not untold([client], owed), 30)
tips = [tip["height"] for tip in client.of("tip")]
verdict(
    came and whole and not early and tips == sorted(set(tips)),
    f"the tip came in time: {came}; all blocks came: {whole}; lines before their files: {early}",
)
