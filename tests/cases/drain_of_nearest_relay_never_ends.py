#!/usr/bin/python3
"""`drain` succeeds if the clients have another relay.

Twelve nodes reach all three relays, with no loss. Relay 0 is their nearest, by 30 ms, and is
drained with relay.toml. --control: the same with relay 2, the last in the roster.
"""
import re
import time

from kit import chain
from kit.delay import delay
from kit.followers import Run
from kit.harness import CONTROL, init, move_relays_to, output, ready, relay, settings, sh, start
from kit.harness import until, verdict
from kit.operators import save

NEAR = 2 if CONTROL else 0
init(3)
move_relays_to("10.8.0.1", "10.8.0.2", "10.8.0.3")
for i in range(3):
    settings(i).write_text(re.sub(r"(?m)^(mesh_)?listen = .*\n", "", settings(i).read_text()))
    relay(i)
assert ready(20, 3)
for i in range(12):
    sh(f"ip addr add 10.16.{i}.1/32 dev lo")
delay([f"to 10.8.0.{i + 1} ipproto udp" for i in range(3) if i != NEAR], 0.03)
nodes = [Run("--bind", f"10.16.{i}.1") for i in range(12)]
save(blocks := chain.empty_chain(1))
assert until(lambda: all(each.at(blocks[0]) for each in nodes), 25)
time.sleep(6)
began = time.monotonic()
drain = start("drain", "tessera-relay", "drain", "--config", settings(NEAR))
until(lambda: drain.poll() is not None, 70)
took = time.monotonic() - began
verdict(drain.poll() == 0, f"exit {drain.poll()} after {took:.0f} s: {output('drain')}")
