#!/usr/bin/python3
"""A client with 3 Mbit/s has the tip 5 s after it starts, and each new block in 5 s, also while it
fetches old ones (B2, C4; client-9).

As catching_up_starves_new_tips, on other lines, given as MBIT:BURST. A block of 900 kB comes
every 8 s. --control: `--history 0`.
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
lines = [a.split(":") for a in sys.argv[1:] if ":" in a] or [
    (3, "256kb"),
    (4, "128kb"),
    (5, "64kb"),
    (8, "1mb"),
]
hosts = [host_on_line(n, *line) for n, line in enumerate(lines)]
made = chain.empty_chain(3000)
made += padded_chain(104, 900_000, made[-1])
submit_all(made[:-4])
time.sleep(2)
given = {made[-5].height: time.monotonic()}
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
for block in made[-4:]:
    time.sleep(8)
    submit_all([block])
    given[block.height] = time.monotonic()
time.sleep(12)
waits = {
    f"{mbit}:{burst}": [
        round(
            min([t["at"] for t in r.of("tip") if t["height"] >= height], default=float("inf"))
            - since,
            1,
        )
        for height, since in given.items()
    ]
    for (mbit, burst), r in zip(lines, runs)
}
verdict(
    max(map(max, waits.values())) <= 5, f"seconds until the first tip and four new blocks: {waits}"
)
