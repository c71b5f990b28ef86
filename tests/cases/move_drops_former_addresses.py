#!/usr/bin/python3
"""A moved relay "answers at its former addresses too, until its next move or restart".

Each relay has eight addresses, as the planner advises, and moves to another port. A client keeps
its old file.

--control gives each relay four.
"""
import shutil
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, output, ready, relay, start, state, until, verdict
from kit.operators import edit, network, own, reload, save


def addresses(i, port):
    return [
        word
        for n in range(4 if CONTROL else 8)
        for word in ("--address", f"127.{i + 1}.{n}.1:{port}")
    ]


network(2)
for i in range(2):
    edit(ROSTER, "move", "--relay", i, *addresses(i, 8400))
for i in range(2):
    shutil.copy(ROSTER, own(i))
    relay(i)
assert ready()
shutil.copy(ROSTER, old := DIR / "old.toml")
start("client", "tessera-client", "follow", "--roster", old)
assert until(lambda: state("client") == "fresh", 10)
for i in range(2):
    edit(ROSTER, "move", "--relay", i, *addresses(i, 8500))
answers = []
for i in range(2):
    shutil.copy(ROSTER, own(i))
    answers.append(reload(i))
    time.sleep(1)
    assert ready()
save(some := chain.empty_chain(1))
got = until(lambda: some[0].hash in output("client"), 15)
verdict(
    got,
    f"the client has the new block: {got}; it is {state('client')}; reload said: {answers[0]}",
)
