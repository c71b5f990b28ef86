#!/usr/bin/python3
"""A restart with --state goes on where it was, and says `fresh` only after its tip. The tip has
won a race, and the reader has moved each connected block's file away. Nothing changes at the
relays, so the restart must tell no reorganisation. --control leaves the files in place.
"""
from kit import chain
from kit.bridges import save
from kit.harness import CONTROL, DIR, until, verdict
from kit.neighbours import relays
from kit.ordered import BLOCKS, ordered, stream

relays()
blocks = chain.empty_chain(20)
winner, loser = blocks[-1], chain.mine(blocks[-2], tag=1)
assert save(blocks).returncode == 0
first = ordered("--from", 10)
assert until(lambda: first.at(winner), 15)
assert save([loser]).returncode == 0
assert until(lambda: loser.hash in [line["hash"] for line in first.of("block")], 10)
assert first.end().process.returncode == 0
for line in [] if CONTROL else first.of("connect"):
    (BLOCKS / f"{line['hash']}.raw").rename(DIR / f"{line['hash']}.done")

second = ordered("--from", 10)
assert until(lambda: second.at(winner), 15)
second.end()
names = {winner.hash: "winner", loser.hash: "loser"}
told = [
    line.get("state") or f"{line['event']} {names.get(line['hash'])}"
    for line in second.lines
    if line["event"] in ("tip", "status", "connect", "disconnect")
]
verdict(not stream(second) and told.index("tip winner") < told.index("fresh"), told)
