#!/usr/bin/python3
"""A bridge that restarts behind a server, and lacks nothing, fetches no old blocks (P8, K4).

One relay of three has been down for 150 blocks. --control leaves it up.
"""
import time

from kit.bridges import save, start_bridge, stop
from kit.followers import padded_chain
from kit.harness import CONTROL, DIR, output, state, until, verdict
from kit.neighbours import RELAYS, cut, relays, status, tip_of
from kit.wire import follow

running = relays(3)
best = padded_chain(155, 20_000)
assert save(best[:5]).returncode == 0
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 20)
time.sleep(3)  # It hears every relay.
if not CONTROL:
    stop(running[2])
assert save(best[5:]).returncode == 0
bridge = start_bridge("--state", DIR / "state", "--relays-only", label="before")
tip = best[-1].hash
assert until(lambda: f"tip {tip}" in output("before") and tip_of("server") == tip, 20)
stop(bridge, 15)

cut("127.0.2.1", RELAYS)
start_bridge("--state", DIR / "state", "--bind", "127.0.2.1", "--neighbour", "127.0.1.1:8405")
assert until(lambda: f"tip {tip}" in output("bridge"), 20)
assert until(lambda: status(DIR / "state").get("received_bytes"), 20)
time.sleep(2)
received = status(DIR / "state")["received_bytes"]
verdict(received < 1_000_000, f"it received {received} bytes; the old blocks have 3 MB")
