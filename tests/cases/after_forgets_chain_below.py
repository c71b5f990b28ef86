#!/usr/bin/python3
"""The ordered stream ends with exit 2 only after a reorganisation of over 4,096 blocks.

A reader names its top block at each start. It is restored from a backup whose top, at height 20,
has since lost a race. The stream undoes that block, as it should. Then a reorganisation of three
blocks comes. --control: the client had not been restarted between the race and the restore.
"""
from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import CONTROL, output, until, verdict
from kit.neighbours import relays
from kit.ordered import ordered

relays()
main = empty_chain(20)
winner = empty_chain(2, main[18], tag=1)
later = empty_chain(4, main[17], tag=2)
client = ordered("--from", 1)
for some in main, winner:
    assert save(some).returncode == 0
    assert until(lambda: [c["hash"] for c in client.of("connect")[-1:]] == [some[-1].hash], 10)
client.end()
if not CONTROL:
    client = ordered("--after", winner[-1].hash)
    assert until(lambda: client.at(winner[-1]), 10)
    client.end()
client = ordered("--after", main[-1].hash)
assert until(lambda: len(client.of("connect")) == 2, 10) and len(client.of("disconnect")) == 1
assert save(later).returncode == 0
good = until(lambda: client.of("connect")[-1]["hash"] == later[-1].hash, 6)
code = client.process.poll()
again = ordered("--after", client.end().of("connect")[-1]["hash"])
until(lambda: again.process.poll() is not None, 3)
verdict(
    good, f"exit code {code}, and after a restart {again.process.poll()}: {output('follow')[-160:]}"
)
