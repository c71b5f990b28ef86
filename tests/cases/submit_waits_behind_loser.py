#!/usr/bin/python3
"""client-30: `submit LOSER NEXT` sends NEXT, the new tip, after 2 s and not after the timeout.

The relays ask validators, so a race's loser is withheld, with no verdict. Control: `submit NEXT
LOSER`.
"""
import time

from kit import chain
from kit.bridges import node, validate_by
from kit.harness import CONTROL, DIR, ROSTER, init, output, ready, relay, start, verdict
from kit.meters import Follower, submit_all

init()
for i in (0, 1):
    node(9100 + i)
    validate_by(i, 9100 + i)
relay(0)
relay(1)
assert ready(20)
made = chain.empty_chain(5)
submit_all(made[:4])
watcher = Follower()
time.sleep(1)
files = [DIR / "loser", DIR / "next"]
files[0].write_bytes(chain.mine(made[2], tag=1).raw)
files[1].write_bytes(made[4].raw)
began = time.monotonic()
start("submit", "tessera-client", "submit", "--roster", ROSTER, *files[:: -1 if CONTROL else 1])
took = watcher.wait(made[4], began, 70)
verdict(took < 10, f"the new tip reached a client after {took:.1f} s. {output('submit')}")
