#!/usr/bin/python3
"""A relay that has sent a pool away by `drain` must not count it as cut off, which the alerts take
for a hijack. --control: no drain.
"""
import json
import time

from kit.bridges import start_bridge
from kit.harness import CONTROL, DIR, verdict
from kit.neighbours import relays
from kit.operators import command

relays()
start_bridge("--key", DIR / "net/pool.key")
assert CONTROL or command(0, "drain").returncode == 0
time.sleep(20)
seconds = json.loads(command(0, "status", "--json").stdout)["pools"][0]["cut_off_s"]
verdict(seconds < 15, f"the pool, which renews every 7.5 s, counts as cut off for {seconds} s")
