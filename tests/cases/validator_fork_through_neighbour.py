#!/usr/bin/python3
"""K26, C2, C12: a client with no relay gets its blocks saved through a neighbour; a race's loser is
served once its branch overtakes.

Each relay asks a real bcoin. A cut-off pool's block comes second in a race, and the pool then
finds the next one on it. Control: the relays use their built-in rules. --direct: validators, but
the pool is not cut off.
"""
import sys
import time

from kit import chain
from kit.bridges import call, node, relay_height, save, start_bridge, tail, validate_by
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, start, until, verdict
from kit.neighbours import RELAYS, cut, tip_of

init()
if not CONTROL:
    for i in (0, 1):
        node(9100 + i)
        validate_by(i, 9100 + i)
relay(0)
relay(1)
assert ready(20)
base = chain.empty_chain(3)
assert save(base).returncode == 0
start(
    "server",
    "tessera-client",
    "follow",
    "--roster",
    ROSTER,
    "--bind",
    "127.1.0.1",
    "--serve",
    "127.1.0.1:8405",
)
if "--direct" not in sys.argv:
    cut("127.2.0.1", RELAYS)
start_bridge(
    "--key",
    DIR / "net/pool.key",
    "--bind",
    "127.2.0.1",
    "--neighbour",
    "127.1.0.1:8405",
    "--rpc",
    8404,
)
rival, ours = chain.mine(base[-1], tag=1), chain.empty_chain(2, base[-1], tag=2)
assert save([rival]).returncode == 0
answers = [call(8404, "submitblock", b.raw.hex()) for b in ours]
began = time.monotonic()
good = until(lambda: tip_of("server") == ours[-1].hash, 70)
took = time.monotonic() - began
print(tail("bridge", 4))
verdict(
    good and took < 5,
    (
        f"submitblock answered {answers}; {took:.0f} s later the relays are at {relay_height(0)},"
        f" and the pool's chain at {ours[-1].height}"
    ),
)
