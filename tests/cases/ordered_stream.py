#!/usr/bin/python3
"""`follow --ordered` tells one chain in order, through reorganisations, absences and kills.

A reader applies the lines of all runs to a stack, and knows a repeated line by its `seq`.
A follower is killed at random, while the chain grows and is reorganised. Then streams begin anew.
--file: its lines go to a file, and a kill repeats one at most.
"""
# Variant: --file
import json
import random
import signal
import sys
import time
import urllib.request

from kit import chain
from kit.bridges import save
from kit.followers import Run
from kit.harness import DIR, output, until, verdict
from kit.neighbours import relays

FLAGS = "--ordered", "--state", DIR / "state", "--blocks", DIR / "blocks"
FILE = "--file" in sys.argv
lots, runs, early = random.Random(1), [], []


class RunIntoFile(Run):
    def __init__(self, *flags, **more):
        self.path = DIR / f"lines-{time.monotonic_ns()}"
        self.path.touch()
        super().__init__(*flags, before=["sh", "-c", 'exec "$@" >"$0"', self.path], **more)

    def read(self):
        rest, has_ended = b"", False
        with open(self.path, "rb") as file:
            while not has_ended:
                time.sleep(0.002)
                has_ended = self.process.returncode is not None
                *texts, rest = (rest + file.read()).split(b"\n")
                for text in texts:
                    self.lines.append(json.loads(text))
                    self.on_line(self, self.lines[-1])


Follower = RunIntoFile if FILE else Run


def check_file(_, line):
    if line["event"] == "connect" and not (DIR / f"blocks/{line['hash']}.raw").exists():
        early.append(line)


def read(some_runs, first):
    """The hashes that are connected in the end."""
    stack, seen = [], {}
    for run in some_runs:
        lines = [line for line in list(run.lines) if "seq" in line]
        seqs = [line["seq"] for line in lines]
        assert all(a + 1 == b for a, b in zip(seqs, seqs[1:])), "only a restart repeats lines"
        if FILE:
            assert sum(seq in seen for seq in seqs) <= 1, "a kill repeats one line at most"
        for line in lines:
            if line["seq"] in seen:
                assert seen[line["seq"]] == line
                continue
            assert not seen or line["seq"] - 1 in seen, line
            seen[line["seq"]] = line
            if line["event"] == "disconnect":
                assert stack.pop() == line["hash"]
            assert (
                line["height"] == first + len(stack)
                and line["parent"] in (stack or [line["parent"]])[-1:]
            )
            if line["event"] == "connect":
                stack.append(line["hash"])
    return stack


def require_chain(some_runs, first):
    assert until(lambda: some_runs[-1].at(best[-1]), 20), (
        output("follow"),
        some_runs[-1].lines[-3:],
    )
    wanted = [block.hash for block in best[first:]]
    assert until(lambda: read(some_runs, first) == wanted, 5), some_runs[-1].lines[-5:]


def reorganise(depth, more, tag):
    del best[len(best) - depth :]
    best.extend(branch := chain.empty_chain(depth + more, best[-1], tag))
    assert save(branch).returncode == 0


relays()
best = [chain.GENESIS, *chain.empty_chain(400)]
assert save(best[1:]).returncode == 0
for turn in range(1, 13):
    runs.append(Follower(*FLAGS, "--from", 5, on_line=check_file))
    wanted = lots.randrange(40)
    until(lambda: len(runs[-1].of("connect")) >= wanted, 0.3)
    if turn > 3 and turn % 3:
        require_chain(runs, 5)
        reorganise(lots.randrange(5), 1, turn)
        time.sleep(lots.random() / 50)
    runs[-1].end(signal.SIGKILL)
    reorganise(lots.randrange(30), lots.randrange(1, 30), 100 + turn)
runs.append(Follower(*FLAGS, "--metrics", 8406, on_line=check_file))
require_chain(runs, 5)
reorganise(3, 1, 200)
require_chain(runs, 5)
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
assert web.open("http://127.0.0.1:8406/ready").read() == b"fresh\n"
assert b"_tip_height %d\n" % best[-1].height in web.open("http://127.0.0.1:8406/metrics").read()
runs[-1].end()

for flags, first in ((*FLAGS, "--from", 0), 1), (("--ordered",), best[-1].height):
    require_chain([Run(*flags, on_line=check_file)], first)
undone = sum(len(run.of("disconnect")) for run in runs)
verdict(not early, f"{undone} blocks were disconnected; connected before their files: {early}")
