#!/usr/bin/python3
"""A reader of `follow --ordered` that died with lines unread gives the next height as --from, and
must then get every block from there. Here it dies before it has taken its first block, so that
height is the --from of the last run. --control: it has taken one block.
"""
import json
import subprocess

from kit import chain
from kit.bridges import save
from kit.followers import spans
from kit.harness import BIN, CONTROL, ROSTER, STARTED, run, until, verdict
from kit.neighbours import relays
from kit.ordered import BLOCKS, STATE, ordered

relays()
blocks = chain.empty_chain(32)
assert save(blocks[:30]).returncode == 0
next_height = 10
flags = "--roster", ROSTER, "--state", STATE, "--blocks", BLOCKS, "--ordered", "--from", next_height
first = subprocess.Popen(
    [BIN / "tessera-client", "follow", *map(str, flags)],
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    start_new_session=True,
)
STARTED.append(first)
assert until(lambda: run("tessera-client", "status", "--state", STATE).returncode == 0, 15)
if CONTROL:
    taken = next(line for line in map(json.loads, first.stdout) if line["event"] == "connect")
    next_height = taken["height"] + 1
first.stdout.close()
assert save(blocks[30:31]).returncode == 0
assert first.wait(10) == 2

second = ordered("--from", next_height)
assert save(blocks[31:]).returncode == 0
assert until(lambda: second.at(blocks[-1]), 15)


def missing():
    got = {line["hash"] for line in second.of("connect")}
    return [b.height for b in blocks[next_height - 1 :] if b.hash not in got]


verdict(
    until(lambda: not missing(), 3),
    f"with --from {next_height}, the heights that were never connected: {spans(missing())}",
)
