#!/usr/bin/python3
"""`status` and /readyz say ready only while the relay advertises.

Both relays' fast paths, which answer every poll, are paused. --control kills them instead.
"""
import os
import signal
import time
from pathlib import Path

from kit.harness import CONTROL, ROSTER, ready, relay, start, state, until, verdict
from kit.operators import command, headline, is_ready, network

network(2)
running = [relay(i) for i in range(2)]
assert ready()
start("client", "tessera-client", "follow", "--roster", ROSTER)
assert until(lambda: state("client") == "fresh", 10)
for each in running:
    for child in Path(f"/proc/{each.pid}/task/{each.pid}/children").read_text().split():
        if "fast" in Path(f"/proc/{child}/comm").read_text():
            os.kill(int(child), signal.SIGKILL if CONTROL else signal.SIGSTOP)
time.sleep(8)
verdict(
    state("client") == "fresh" or not is_ready(0),
    (
        f"after 8 s the client is {state('client')}, and status exits"
        f" {command(0, 'status').returncode}: {headline(0)}"
    ),
)
