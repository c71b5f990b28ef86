#!/usr/bin/python3
"""A bridge's state directory must keep 90 days of records for `report`. A bridge records ten
blocks, runs for one more block with a clock that is a year ahead, and then runs with the right
clock again. With --control its clock is always right. Needs faketime.
"""
import os
import signal
import time

from kit import chain
from kit.bridges import save, stop
from kit.harness import CONTROL, DIR, ROSTER, init, output, ready, relay, run, start, until, verdict

STATE = "--state", DIR / "state"


def reported():
    return run("tessera-client", "report", *STATE, "--csv").stdout


def record(some, clock="+0"):
    label = f"bridge-{some[0].height}"
    env = {**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    words = "tessera-client", "bridge", "--roster", ROSTER, *STATE
    process = start(label, *words, before=["faketime", "-f", clock], env=env)
    assert until(lambda: "status: fresh" in output(label), 15)
    for block in some:
        assert save([block]).returncode == 0
        assert until(lambda: f"tip {block.hash}" in output(label), 10)
    time.sleep(1)
    stop(process, signal.SIGTERM)
    assert until(lambda: run("tessera-client", "status", *STATE).returncode == 3, 10)
    time.sleep(0.5)


init()
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(13)
assert save(made[:1]).returncode == 0
record(made[1:11])
assert all(block.hash in reported() for block in made[1:11])
record(made[11:12], "+0" if CONTROL else "+365d")
record(made[12:])
left = sum(block.hash in reported() for block in made[1:11])
verdict(left == 10, f"`report` has {left} of the 10 blocks that were recorded a minute ago")
