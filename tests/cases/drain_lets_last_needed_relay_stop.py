#!/usr/bin/python3
"""`drain` says that a relay can be stopped only if the others then keep clients `fresh` and save
blocks. It says why not, and goes through once that is mended.

One of three relays is down. With LOSS=link all are up, and the drained one is all that joins the
other two. With LOSS=third the roster has only two. With --control nothing is lacking.
"""
# Variant: LOSS=link
# Variant: LOSS=third
import os

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, init, ready, relay, sh, verdict
from kit.operators import command, cut_link, said, send, soon, status, stop

LOSS = "none" if CONTROL else os.environ.get("LOSS", "relay")
COUNT = 2 if LOSS == "third" else 3


def unheard_by_last():
    return [peer["relay"] for peer in status(2)["peers"] if not peer["heard"]]


init(COUNT)
relays = [relay(i) for i in range(COUNT)]
assert ready(30, COUNT)
node = Run()
assert soon(lambda: node.state() == "fresh", 20)
if LOSS == "relay":
    stop(relays[0])
if LOSS == "link":
    cut_link(0, 2)
assert LOSS in ("none", "third") or soon(lambda: unheard_by_last() == [0], 20)

first = last = said(command(1, "drain"))
if LOSS == "third":
    verdict("exit 0" in first and "no block is saved" in first and "can be" not in first, first)
if LOSS != "none":
    if "exit 1" not in first or "It is needed" not in first:
        verdict(False, first)
    if LOSS == "relay":
        relay(0)
    else:
        sh("nft delete table inet cut")
    last = said(command(1, "drain"))
stop(relays[1])
stale = soon(lambda: node.state() != "fresh", 15)
sent = send(chain.empty_chain(1), timeout=20)
verdict(
    "can be stopped" in last and not stale and sent.returncode == 0,
    f"{first} {last} {said(sent)} The node said {node.of('status')}",
)
