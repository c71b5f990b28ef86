#!/usr/bin/python3
"""Blocks that come after their `gap` are all connected, also for a reader that resumes by --after.
The reader has taken the gap and the blocks above it. The late blocks come, and it dies with the
client after it has taken 50 of the `disconnect` lines. It names its top block at the next start.
That block does not say what it has below, so the client may end, and say how far to undo.

--control: it dies after the last `disconnect`. --all: after the last `connect`.
"""
# Variant: --all
import re
import signal
import sys

from kit.harness import CONTROL, ROSTER, output, until, verdict
from kit.keepers import one_keeps_all, roster_without
from kit.ordered import ordered, stream


def take(lines):
    for line in lines:
        if line["event"] == "connect":
            books.append(line["hash"])
        elif line["event"] == "disconnect":
            assert books.pop() == line["hash"]


_, made = one_keeps_all()
roster, books = roster_without(0), []
first = ordered("--from", 1, roster=roster)
assert until(lambda: first.at(made[-1]) and first.of("gap"), 30)
before = stream(first)
roster.write_text(ROSTER.read_text())
first.process.send_signal(signal.SIGHUP)
assert until(lambda: len(first.of("connect")) == len(before) - 1 + len(made), 30)
first.end(signal.SIGKILL)
taken = len(first.of("disconnect")) if CONTROL else None if "--all" in sys.argv else 50
take(before + stream(first)[len(before) :][:taken])
second = ordered("--after", books[-1] if books else first.of("connect")[-len(made)]["parent"])
assert until(lambda: second.at(made[-1]) or second.process.poll() is not None, 30)
if second.process.poll() == 2 and not CONTROL:
    assert not stream(second)
    height, base = re.search(r"from height (\d+) on.*--after (\w+)", output("follow")).groups()
    undone = {block.hash for block in made if block.height >= int(height)}
    books = [block for block in books if block not in undone]
    second = ordered("--after", base)
    assert until(lambda: second.at(made[-1]), 30)
take(stream(second))
verdict(
    books == [block.hash for block in made],
    f"the reader has {len(books)} of {len(made)} blocks, and the client is {second.state()}",
)
