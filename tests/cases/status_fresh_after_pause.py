#!/usr/bin/python3
"""A client that has heard nothing for over 5 s is not `fresh` (K2, K3, K14). Eight clients are
paused for 7 s, while a block comes and the

relays then stop for good. A `status` that is waiting when they go on must not exit 0.

--control: `status` is asked 1 s after they go on.
"""
import os
import signal
import time

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, DIR, init, ready, relay, start, until, verdict
from kit.meters import submit_all

init()
relays = [relay(0), relay(1)]
assert ready()
made = chain.empty_chain(2)
submit_all(made[:1])
runs = [Run("--state", DIR / f"state-{n}") for n in range(8)]
assert until(lambda: all(r.at(made[0]) for r in runs), 10)
time.sleep(1.5)
for r in runs:
    r.process.send_signal(signal.SIGSTOP)
submit_all(made[1:])
time.sleep(0.5)
for r in relays:
    os.killpg(r.pid, signal.SIGKILL)
time.sleep(6)


def ask():
    return [
        start(f"status-{n}", "tessera-client", "status", "--state", DIR / f"state-{n}")
        for n in range(8)
    ]


asked = [] if CONTROL else ask()
time.sleep(0.5)
for r in runs:
    r.process.send_signal(signal.SIGCONT)
    time.sleep(0.05)
time.sleep(1)
codes = [each.wait() for each in asked or ask()]
verdict(0 not in codes, f"exit codes of `status`: {codes}")
