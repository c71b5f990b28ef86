#!/usr/bin/python3
"""K4: a client whose clock is far behind gives the reason `clock_behind`.

Its clock is a day slow as it starts, on a chain of 3 blocks. Control: of 1 block. Needs
faketime.
"""
import time

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, init, ready, relay, verdict
from kit.meters import submit_all

chain.START = int(time.time()) - 100
init()
relay(0)
relay(1)
assert ready()
submit_all(chain.empty_chain(1 if CONTROL else 3))
it = Run(before=["faketime", "-m", "--exclude-monotonic", "-f", "-1d"])
time.sleep(12)
last = it.of("status")[-1]
verdict(last.get("reason") == "clock_behind", last)
