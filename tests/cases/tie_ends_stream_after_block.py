#!/usr/bin/python3
"""A tie is no verdict on the block in `--after`: the stream waits, and goes on if that branch wins.

Every relay had the rival first, and the client has no --state. --deep: each branch has two blocks.
--loses: the rival wins, and only then does the stream end with exit code 2.
"""
# Variant: --deep
# Variant: --loses
import sys

from kit import chain
from kit.bridges import save
from kit.followers import Run
from kit.harness import output, until, verdict
from kit.neighbours import relays

DEPTH, LOSES = 2 if "--deep" in sys.argv else 1, "--loses" in sys.argv
relays()
shared = chain.empty_chain(19)
own, rival = (chain.empty_chain(DEPTH + 1, shared[-1], tag) for tag in (1, 2))
for some in shared, rival[:-1], own[:-1]:
    assert save(some).returncode == 0
client = Run("--ordered", "--after", own[0].hash, "--from", own[0].height + 1)


def ended():
    return client.process.poll() is not None


def connected():
    return [line["hash"] for line in client.of("connect")]


until(lambda: ended() or client.state() == "fresh", 10)
if ended() or client.state() != "fresh":
    verdict(False, f"in the tie it was {client.state()}: {output('follow')}")
assert save((rival if LOSES else own)[-1:]).returncode == 0
wanted = [block.hash for block in own[1:]]
until(lambda: ended() or connected() == wanted, 10)
verdict(
    client.process.poll() == 2 if LOSES else connected() == wanted and not ended(),
    f"exit {client.process.poll()} after {len(connected())} blocks: {output('follow')}",
)
