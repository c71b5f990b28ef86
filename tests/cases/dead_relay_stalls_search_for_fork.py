#!/usr/bin/python3
"""A client has each block in 5 s, and one honest relay is enough (P2). `follow --ordered` starts on
a chain of 1,000 blocks. The first of three relays is killed, and a branch that forks 170 below the
tip wins. Within 5 s of its being saved, the client must have connected its last block.

--control: no relay is killed.
"""
import time

from kit import chain
from kit.bridges import save
from kit.followers import Run, spans, untold
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict


def is_connected(block):
    return any(line["hash"] == block.hash for line in client.of("connect"))


init(3)
relays = [relay(i) for i in range(3)]
assert ready(30)
old = chain.empty_chain(1000)
new = chain.empty_chain(172, old[-171], tag=1)
assert save(old).returncode == 0
time.sleep(4)  # The client is to start from a checkpoint, which takes the relays a moment.
client = Run("--state", DIR / "state", "--relays-only", "--ordered", "--from", 990)
assert until(lambda: is_connected(old[-1]), 10)
time.sleep(2)
if not CONTROL:
    relays[0].kill()
assert save(new).returncode == 0
saved = time.monotonic()
until(lambda: is_connected(new[-1]), 5)
late = spans(untold([client], new))
until(lambda: is_connected(new[-1]), 30)
took = time.monotonic() - saved
verdict(took <= 5, f"the tip was connected after {took:.1f} s; missing after 5 s: {late}")
