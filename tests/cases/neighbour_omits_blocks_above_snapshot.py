#!/usr/bin/python3
"""A client gets the blocks that it is owed through a neighbour (P2), and tells the rest as a gap.

The relays began at a snapshot of height 800, and hold 801 to 1000. A client with only TCP asks for
`--ordered --from 790`. --control: it reaches the relays itself.
"""
import shutil
import time

from kit import chain
from kit.followers import Run, spans
from kit.harness import CONTROL, DIR, ready, relay, until, verdict
from kit.neighbours import cut
from kit.operators import add_setting, command, height, make_new, network, own, save, stop

network(3)
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
made = chain.empty_chain(1000)
save(made)
assert until(lambda: height(0) == 1000, 30)
assert command(0, "snapshot", "--update-roster", "--depth", 200).returncode == 0
for i in 2, 1, 0:
    if i != 0:
        shutil.copy(own(0), own(i))
    stop(relays[i])
    make_new(i)
    add_setting(i, "retain_blocks = 300")
    relay(i)
    assert command(i, "status", "--wait", 30).returncode == 0
server = Run("--serve", "127.1.0.1:8405", "--serve-tcp", "127.1.0.1:8443")
assert until(lambda: server.at(made[-1]), 10)
time.sleep(6)
if not CONTROL:
    cut("127.20.0.1", "127.0.0.1")
way = "--bind", "127.20.0.1", "--relays-only", "--neighbour", "tcp://127.1.0.1:8443"
it = Run("--state", DIR / "state", "--ordered", "--from", 790, *way)


def lacks():
    return set(range(801, 1001)) - {line["height"] for line in it.of("block")}


fresh = until(lambda: it.at(made[-1]), 60)
gaps = [(line["from_height"], line["to_height"]) for line in it.of("gap")]
verdict(
    fresh and not lacks() and gaps == [(790, 800)],
    f"{it.state()}, with the gaps {gaps}; of the relays' blocks it lacks {spans(lacks())}",
)
