#!/usr/bin/python3
"""Blocks that come after their `gap` are connected, with no restart.

An ordered stream begins with a roster whose relays have all pruned, and tells a gap. A relay that
keeps every block is then added. --control: it is listed from the start.
"""
import signal

from kit.harness import CONTROL, ROSTER, until, verdict
from kit.keepers import one_keeps_all, roster_without
from kit.ordered import ordered, stream

_, made = one_keeps_all()
roster = roster_without() if CONTROL else roster_without(0)
client = ordered("--from", 1, roster=roster)
assert until(lambda: client.at(made[-1]) and (CONTROL or client.of("gap")), 30)
roster.write_text(ROSTER.read_text())
client.process.send_signal(signal.SIGHUP)


def readers_chain():
    blocks = []
    for line in stream(client):
        if line["event"] == "connect":
            blocks.append(line["hash"])
        elif line["event"] == "disconnect":
            assert blocks.pop() == line["hash"]
    return blocks


whole = until(lambda: readers_chain() == [block.hash for block in made], 40)
verdict(
    whole and not client.fileless,
    f"{len(client.of('block'))} blocks came, and the reader has {len(readers_chain())} of 400",
)
