#!/usr/bin/python3
"""A new client is owed, in 5 s, every block that is new after it has a tip (B2, C4), and is not
`fresh` while it lacks one (K3).

A new `follow --blocks` fetches its history, 200 blocks of 900 kB, on an even line of 8 Mbit/s.
Meanwhile its line is down for 3 s, in which three small blocks come.

--control: with `--history 0`.
"""
import time

from kit import chain
from kit.followers import Run, host_on_line, padded_chain, relays_for_other_hosts, spans, untold
from kit.harness import CONTROL, DIR, sh, until, verdict
from kit.meters import submit_all

relays_for_other_hosts()
there = host_on_line(0, 8, "3kb")
made = padded_chain(200, 900_000)
submit_all(made)
time.sleep(1)
follow = Run(
    "--blocks",
    DIR / "blocks",
    *(["--history", 0] if CONTROL else []),
    before=there,
    on_line=lambda r, line: line.update(at=time.monotonic()),
)
assert until(lambda: follow.at(made[-1]), 10)
time.sleep(1)
new = chain.empty_chain(3, made[-1])
sh(
    "nft 'add table ip cut; add chain ip cut in { type filter hook postrouting priority 0; }; add"
    " rule ip cut in oifname v0 drop'"
)
for block in new:
    submit_all([block])
    time.sleep(1)
sh("nft delete table ip cut")
given = time.monotonic()
until(lambda: not untold([follow], new), 5.5)
lacking, state = untold([follow], new), follow.state()
until(lambda: not untold([follow], new), 40)
waits = {
    line["height"]: round(line["at"] - given, 1)
    for line in follow.of("block")
    if line["height"] > 200
}
verdict(
    not lacking and max(waits.values()) <= 5,
    (
        f"seconds until each new block came: {waits}; after 5.5 s it lacked {spans(lacking)} and"
        f" was {state}; its states:"
        f" {[(round(s['at'] - given, 1), s['state']) for s in follow.of('status')]}"
    ),
)
