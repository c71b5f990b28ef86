#!/usr/bin/python3
"""No sender can keep another's block out of a relay. One listed pool sends each relay 150,000 signs
a second with a wrong signature, which is less than the gate allows it. Another pool, 40 ms
away, then submits blocks of 1.5 MB, and each must reach a client in 5 s. The control sends as many
signs of a wrong length, for which no signature is checked.
"""
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, verdict
from kit.meters import Follower
from kit.repeater import Repeater
from kit.sessions import pool_key, pool_session, start_network, time_to_get_out
from kit.stores import padded
from kit.wire import forward, relay_address, roster_with, u32, u64, udp

ALIVE, RATE = 0x6F, 150_000
FALSE_SIGNATURE = b"\x58" + b"\x66" * 31 + b"\1" * 32  # It fails only at the end of its check.

start_network(chain_lines="max_block_weight = 0")
doors = {i: ("127.0.0.1", 7000 + i) for i in (0, 1)}
for i, door in doors.items():
    forward(door, relay_address(i), 0.02)
watcher, far = Follower(stderr=subprocess.DEVNULL), roster_with("far.toml", doors)
tip = padded(chain.GENESIS, 1000)
assert time_to_get_out(watcher, tip, "--key", pool_key(0), roster=far) < 5

sign = bytes(32) + u32(1) + b"\0" * (1 + CONTROL) + FALSE_SIGNATURE + u64(0)
for i in 0, 1:
    socket = udp(("127.0.50.1", 0))
    socket.connect(relay_address(i))
    Repeater([(socket, pool_session(1, i))], ALIVE, sign, RATE)
time.sleep(3)

times = []
while len(times) < 3 and max(times, default=0) < 20:
    tip = padded(tip, 1_500_000)
    times.append(time_to_get_out(watcher, tip, "--key", pool_key(0), limit=20, roster=far))
verdict(max(times) < 5, f"seconds from submit to a client (inf: over 20): {times}")
