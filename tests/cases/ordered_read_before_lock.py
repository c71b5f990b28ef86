#!/usr/bin/python3
"""One `seq` stands for one line, in all runs with the same --state. A second follower starts while
the first still runs, and is held up for 4 s before it locks the directory. The first connects a
block and stops, and that block is replaced. --control starts the second after that stop.
"""
import time

from kit import chain
from kit.bridges import save
from kit.harness import CONTROL, until, verdict
from kit.neighbours import relays
from kit.ordered import ordered, stream

HELD = "strace -o /dev/null -e trace=flock -e inject=flock:delay_enter=4s:when=1"
relays()
*old, replaced = chain.empty_chain(11)
better = chain.empty_chain(2, old[-1], tag=1)
assert save(old).returncode == 0
first = ordered("--from", 1)
assert until(lambda: first.at(old[-1]), 15)
second = None if CONTROL else ordered("--from", 1, before=HELD.split())
time.sleep(1)
assert save([replaced]).returncode == 0
assert until(lambda: len(stream(first)) == 11, 2)
assert first.end().process.returncode == 0
assert save(better).returncode == 0
second = second or ordered("--from", 1, before=HELD.split())
assert until(lambda: second.at(better[-1]) or second.process.poll() == 2, 20)
told = [(line["seq"], line["event"], line["hash"][:6]) for line in stream(first, second)]
verdict([seq for seq, *_ in told] == list(range(1, len(told) + 1)), told[10:])
