#!/usr/bin/python3
"""A client with 3 Mbit/s has the tip 5 s after it starts, and each new block in 5 s, also while it
fetches old ones (B2, C4).

Three new `follow --blocks` start on lines shaped to 8 Mbit/s (token bucket, 64 kB), on which a
block of 900 kB takes 1 s. The chain has 3,000 empty blocks and 200 large ones. A new large block
comes after 10 s, and another after 20 s.

--control: with `--history 0`. --even: the lines allow no burst.
"""
import sys
import time

from kit import chain
from kit.disks import small_disk
from kit.followers import Run, host_on_line, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, DIR, verdict
from kit.meters import submit_all

# A `tip` waits until its file is synced, which on a disk that other tests load can take seconds.
small_disk(DIR / "blocks", 400)
relays_for_other_hosts()
hosts = [host_on_line(n, 8, "3kb" if "--even" in sys.argv else "64kb") for n in range(3)]
made = chain.empty_chain(3000)
made += padded_chain(202, 900_000, made[-1])
submit_all(made[:-2])
time.sleep(2)
given = {made[-3].height: time.monotonic()}
runs = [
    Run(
        "--blocks",
        DIR / f"blocks/{n}",
        *(["--history", 0] if CONTROL else []),
        before=there,
        on_line=lambda r, line: line.update(at=time.monotonic()),
    )
    for n, there in enumerate(hosts)
]
for block in made[-2:]:
    time.sleep(10)
    submit_all([block])
    given[block.height] = time.monotonic()
time.sleep(15)
waits = [
    [
        round(
            min([t["at"] for t in r.of("tip") if t["height"] >= height], default=float("inf"))
            - since,
            1,
        )
        for height, since in given.items()
    ]
    for r in runs
]
verdict(
    max(map(max, waits)) <= 5,
    f"seconds until each client had the first tip and the two new blocks: {waits}",
)
