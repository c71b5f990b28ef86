#!/usr/bin/python3
"""A branch with more work must be taken in whatever order its blocks are given (C1, C3).

The relays are at height 200. A node (no pool key) gives `submit` the 151 small blocks of a
better branch that forks 150 deep, in the order of their hashes, as `submit blocks/*.raw` does
with the files of `follow --blocks`. All must be saved within submit's 60 s.

--control gives them parents first. --pool gives them in the hashes' order with a pool's key,
which passes too.
"""
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, run, until, verdict
from kit.meters import submit_all
from kit.stores import height

init()
relay(0)
relay(1)
assert ready()
main = chain.empty_chain(200)
submit_all(main)
branch = chain.empty_chain(151, main[49], tag=1)
order = branch if CONTROL else sorted(branch, key=lambda block: block.hash)
files = [DIR / f"{block.hash}.raw" for block in order]
for file, block in zip(files, order):
    file.write_bytes(block.raw)
began = time.monotonic()
done = run(
    "tessera-client",
    "submit",
    "--roster",
    ROSTER,
    *["--key", DIR / "net/pool.key"] * ("--pool" in sys.argv),
    *files,
)
verdict(
    done.returncode == 0 and until(lambda: height(0) == height(1) == 201, 2),
    (
        f"submit exited {done.returncode} after {time.monotonic() - began:.0f} s. The relays are at"
        f" {height(0)} and {height(1)} of 201."
    ),
)
