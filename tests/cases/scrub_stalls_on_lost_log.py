#!/usr/bin/python3
"""The scrub reads everything at 20 MB/s, and so finds damage within a pass or two, also after it
has mended other damage.

Two relays hold 110 empty blocks and 160 of 1 MB, each of which spends one old coin. Relay 0's
logs are cut to a tenth in all while it runs, and the blocks are fetched again. Then one bit flips
in a block before the cut. A pass takes 8 s and the rest 24 s, so it must be found in 100 s.

--control: the logs are not cut.
"""
import os
import re
import time
from pathlib import Path

from kit import chain
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.meters import child, like_tessera, submit_all
from kit.stores import flip, height, logs, scrub, status

init()
like_tessera()
relays = [relay(0), relay(1)]
assert ready()
main = chain.empty_chain(110)
split = chain.spend([main[0].coinbase.coin(0)], [1000] * 160)
main.append(chain.mine(main[-1], [split]))
for n in range(160):
    tx, plain = chain.spend([split.coin(n)], [500]), chain.outputs
    chain.outputs = lambda values: chain.u64(0) + chain.sized(
        b"\x6a" + os.urandom(1_000_000)
    )  # Only the coinbase is padded.
    main.append(chain.mine(main[-1], [tx]))
    chain.outputs = plain
submit_all(main)
assert until(lambda: height(0) == height(1) == len(main), 10)
victim = main[115]
if not CONTROL:
    left = sum(file.stat().st_size for file in logs(0)) // 10
    for file in logs(0):
        os.truncate(file, kept := min(left, file.stat().st_size))
        left -= kept
    assert until(
        lambda: status(0)["events"]["slow"]["accepted"] > len(main) + 140
        and status(0)["store"]["damaged_blocks"] == 0,
        90,
    ), status(0)
    until(lambda: scrub(0)["blocks_checked"] in range(150, 260) and scrub(0)["passes"] >= 2, 45)


def read():
    return int(
        re.search(
            r"rchar: (\d+)", Path(f"/proc/{child(relays[0], 'tessera-slow')}/io").read_text()
        )[1]
    )


for file in reversed(logs(0)):
    if (at := file.read_bytes().rfind(victim.raw[:400])) >= 0:
        flip(file, at + 5000)
        break
began, before, was = time.monotonic(), scrub(0), read()


def mended():
    return any(victim.raw in file.read_bytes() for file in logs(0)[-1:])


while not mended() and time.monotonic() < began + 100:
    time.sleep(2)
took = time.monotonic() - began
verdict(
    mended(),
    (
        f"the flipped block is {'mended' if mended() else 'still damaged'} after {took:.0f} s; the"
        f" scrub went from {before} to {scrub(0)}; the slow path read"
        f" {(read() - was) / took / 1e6:.0f} MB/s"
    ),
)
