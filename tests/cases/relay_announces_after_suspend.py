#!/usr/bin/python3
"""After a pause of over 3 s a relay must be silent until it has resynced (C7), also if the pause
was a suspend of its host.

Linux stops CLOCK_MONOTONIC in a suspend. As in `fresh_after_suspend`, relay 2's processes are
stopped for 15 s, and a preloaded library takes that time off their monotonic clock. Three blocks
are saved meanwhile. On waking, its mesh is not back yet.

--control stops it for as long, but lets its monotonic clock run on.
"""
import os
import signal
import time

import tomllib

from kit import chain
from kit.harness import CONTROL, ROSTER, init, ready, relay, sh, until, verdict
from kit.meters import submit_all
from kit.stores import height, status
from kit.suspend import set_slept, sleepers_environment

SLEEPER = sleepers_environment()

init(3)
relay(0)
relay(1)
sleeper = relay(2, env=SLEEPER)
assert ready(relays=3)
main = chain.empty_chain(4)
submit_all(main[:1])
assert until(lambda: height(2) == 1, 5)
port = tomllib.loads(ROSTER.read_text())["relay"][2]["mesh_addresses"][0].rsplit(":")[-1]
os.killpg(sleeper.pid, signal.SIGSTOP)
stopped = time.monotonic()
sh(
    "nft 'add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule"
    f" inet t c udp dport {port} drop'"
)
submit_all(main[1:])
time.sleep(stopped + 15 - time.monotonic())
if not CONTROL:
    set_slept(15)
os.killpg(sleeper.pid, signal.SIGCONT)
time.sleep(0.5)
first = status(2)
time.sleep(5)
later = status(2)
verdict(
    not first["advertising"] and not later["advertising"],
    (
        f"0.5 s after waking at height {first['tip']['height']} of 4: advertising"
        f" {first['advertising']}, ready {first['ready']}. 5 s later, with no peer's answer:"
        f" advertising {later['advertising']}, ready {later['ready']}"
    ),
)
