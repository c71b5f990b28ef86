#!/usr/bin/python3
"""C2, K17, K26: a cut-off node's new block on the best tip gets out through a neighbour in 5 s.

Each relay asks a real bcoin. The node first loses a race, then follows the winner, and then
finds a block on it. Control: it had no block in the race.
"""
import signal
import time

from kit import chain
from kit.bridges import call, give, node, save, start_bridge, tail, validate_by
from kit.harness import CONTROL, ROSTER, init, ready, relay, start, until, verdict
from kit.neighbours import RELAYS, cut, tip_of

init()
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
cut("127.2.0.1", RELAYS)
it = start_bridge("--bind", "127.2.0.1", "--neighbour", "127.1.0.1:8405")
node(9000, 8403)
assert until(lambda: call(9000, "getblockcount") == 3, 20)
winners = chain.empty_chain(2, base[-1], tag=1)
it.send_signal(signal.SIGSTOP)  # For a moment, so that each side sees its own block first.
if not CONTROL:
    give(9000, [chain.mine(base[-1], tag=2)])
assert save(winners[:1]).returncode == 0
it.send_signal(signal.SIGCONT)
time.sleep(6)
assert save(winners[1:]).returncode == 0 and until(
    lambda: call(9000, "getbestblockhash") == winners[1].hash, 10
)
give(9000, [ours := chain.mine(winners[1], tag=2)])
began = time.monotonic()
good = until(lambda: tip_of("server") == ours.hash, 70)
took = time.monotonic() - began
print(tail("bridge", 5))
verdict(
    good and took < 5,
    f"the node's block {'got out after' if good else 'was not out in'} {took:.0f} s",
)
