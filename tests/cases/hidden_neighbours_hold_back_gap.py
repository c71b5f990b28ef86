#!/usr/bin/python3
"""A pool that hears every relay is told of a gap, and is `fresh` again, though one of its addresses
reaches only neighbours (K9, P8).

It was away for 400 blocks, of which the relays keep 100. Its hidden address is then cut off from
them. --public: its public address is instead. --control cuts off neither.
"""
# Variant: --public
import sys

from kit.followers import Run, padded_chain, spans, untold
from kit.harness import CONTROL, DIR, init, ready, relay, settings, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, status, uncut
from kit.operators import lowest_block

PUBLIC, HIDDEN = "127.0.2.1", "127.0.3.1"
CUT_OFF, OTHER = (PUBLIC, HIDDEN) if "--public" in sys.argv else (HIDDEN, PUBLIC)

init()
for i in range(2):
    settings(i).write_text("retain_blocks = 100\n" + settings(i).read_text())
    relay(i)
assert ready(20)
old = padded_chain(10, 10)
submit_all(old)
serving = "--bind", "127.0.5.1", "--serve", "127.0.5.1:8405", "--state", DIR / "server"
flags = ["--state", DIR / "state", "--key", DIR / "net/pool.key"]
flags += ["--bind", PUBLIC, "--hidden-bind", HIDDEN]
server, pool = Run(*serving), Run(*flags)


def both_have_a_neighbour():
    now = status(DIR / "state")
    return now.get("neighbours") and now["hidden"][0]["neighbours"]


assert until(lambda: pool.at(old[-1]) and both_have_a_neighbour(), 60)
pool.end()
server.end()
new = padded_chain(400, 10, old[-1])
submit_all(new)
assert until(lambda: all(lowest_block(i) > new[0].height for i in range(2)), 30)
server = Run(*serving)
assert until(lambda: server.at(new[-1]), 60)

cut(OTHER, RELAYS)
if not CONTROL:
    cut(CUT_OFF, RELAYS)
pool = Run(*flags)


def route_of_the_cut_off_address():
    now = status(DIR / "state")
    return now.get("route") if CUT_OFF == PUBLIC else now.get("hidden", [{}])[0].get("route")


assert until(lambda: CONTROL or route_of_the_cut_off_address() == "neighbours", 60)
uncut(OTHER, RELAYS)
verdict(
    until(lambda: pool.at(new[-1]), 90) and not untold([pool], new),
    f"it is {pool.state()}; neither told nor delivered: {spans(untold([pool], new))}",
)
