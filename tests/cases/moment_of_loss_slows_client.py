#!/usr/bin/python3
"""A client with a path has a block in 5 s (C4); the clock starts again after a cut.

A `follow` on a line of 20 Mbit/s (token bucket, 64 kB) is fetching a block of 1 MB (0.5 s) when
the line loses 90% for half a second. The time is counted from the end of that loss, for three
blocks.

--control: the line loses everything for that half second, which should be worse. --even: the
line lets no bursts through.
"""
# Variant: --even
import os
import subprocess
import sys
import time

from kit import chain
from kit.followers import Run, host_on_line, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, until, verdict
from kit.meters import coinbase_block, submit_all

relays_for_other_hosts()
there = host_on_line(0, 20, "3kb" if "--even" in sys.argv else "64kb")
made = padded_chain(2, 900_000)
submit_all(made)
came, took = {}, []
client = Run(
    "--relays-only",
    before=there,
    on_line=lambda _, line: line["event"] == "tip"
    and came.setdefault(line["hash"], time.monotonic()),
)
assert until(lambda: client.at(made[-1]), 10)


def nft(rules):
    return subprocess.run([*there, "nft", rules], check=True)


for _ in range(3):
    time.sleep(20)
    made.append(
        block := coinbase_block(
            made[-1], chain.u64(0) + chain.sized(b"\x6a" + os.urandom(990_000)), 1
        )
    )
    submit_all([block])
    time.sleep(0.05)
    nft(
        "add table ip c; add chain ip c i { type filter hook prerouting priority 0; }; add rule"
        f" ip c i {'' if CONTROL else 'numgen random mod 100 < 90'} drop"
    )
    time.sleep(0.5)
    nft("delete table ip c")
    whole = time.monotonic()
    until(lambda: block.hash in came, 30)
    took.append(round(came.get(block.hash, whole + 30) - whole, 1))
verdict(
    max(took) < 5,
    (
        f"seconds from the end of the loss to the tip: {took}; statuses:"
        f" {[line['state'] for line in client.of('status')]}"
    ),
)
