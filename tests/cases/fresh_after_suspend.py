#!/usr/bin/python3
"""A client whose host slept must not say `fresh` on the strength of what it heard before the sleep.

Linux stops CLOCK_MONOTONIC while a host is suspended; CLOCK_BOOTTIME and the wall clock go on.
The case does the same to one bridge: it stops the process for 15 s, and a preloaded library
takes that time off its monotonic clock. Three blocks are saved meanwhile. On waking, its network
is not back yet. `/ready` must not be 200 from half a second after waking.

--control stops the process for as long, but lets its monotonic clock run on.
"""
import re
import signal
import time
import urllib.error
import urllib.request

from kit.harness import (
    CONTROL,
    ROSTER,
    blocks,
    init,
    output,
    ready,
    relay,
    sh,
    start,
    submit,
    until,
    verdict,
)
from kit.suspend import set_slept, sleepers_environment

SLEEPER = sleepers_environment()


def page(name):
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:8406/{name}", timeout=3)
            .read()
            .decode()
        )
    except urllib.error.HTTPError:
        return "not fresh"


init()
relay(0)
relay(1)
assert ready()
client = start(
    "bridge",
    "tessera-client",
    "bridge",
    "--roster",
    ROSTER,
    "--metrics",
    8406,
    "--bind",
    "127.0.0.5",
    env=SLEEPER,
)
chain = blocks(1000)
assert submit(next(chain)[1]).returncode == 0
assert until(lambda: "at height 1" in output("bridge") and page("ready") == "fresh\n", 10)
time.sleep(3)
sh(
    "nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c"
    " ip daddr 127.0.0.5 drop'"
)
client.send_signal(signal.SIGSTOP)
stopped = time.monotonic()
for _ in range(3):
    assert submit(next(chain)[1]).returncode == 0
time.sleep(stopped + 15 - time.monotonic())
if not CONTROL:
    set_slept(15)
client.send_signal(signal.SIGCONT)
woke = time.monotonic()
until(lambda: page("ready") != "fresh\n", 10)
took = time.monotonic() - woke
height = re.search(r"^tessera_bridge_tip_height (\d+)", page("metrics"), re.M)[1]
verdict(
    took < 0.5,
    (
        f"/ready said fresh for {took:.1f} s after waking, {15 + took:.0f} s after the last answer,"
        f" at height {height} of 4"
    ),
)
