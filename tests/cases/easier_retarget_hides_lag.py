#!/usr/bin/python3
"""A relay that lacks its peers' work for 2 s must say that it is behind, and make no client
`fresh`. Needs faketime.

The `tessera` preset. Relay 2's clock is three hours slow, so it cannot take the blocks from
4,032 on. The retargeting there has made the target four times easier, the most that the rules
allow. With --control it is three times easier.
"""
import os
import re
import time

from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    ready,
    relay,
    run,
    settings,
    start,
    state,
    until,
    verdict,
)
from kit.preset_chain import KNOWN, PLANNED, ROOT, give, grow, init_preset, mine, relay_status, tip


chain = grow(ROOT, 4030)
chain.append(mine(chain[-1], at=chain[-1].period_start + PLANNED * (3 if CONTROL else 4)))
init_preset(3)
relay(0)
relay(1)
relay(2, before=["faketime", "-f", "-3h"], env={**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
assert ready(10, 3)
assert give(chain).returncode == 0 and until(lambda: chain[-1].hash in relay_status(2), 10)
head, *entries = ROSTER.read_text().split("[[relay]]")
for i in (0, 1):
    entries[i] = re.sub(
        r"(?m)^addresses = .*", f'addresses = ["127.99.0.1:{1000 + i}"]', entries[i]
    )
(DIR / "only-2.toml").write_text("[[relay]]".join([head, *entries]))
start("client", "tessera-client", "follow", "--roster", DIR / "only-2.toml")
assert until(lambda: state("client") == "fresh", 10)
for n in range(3):
    chain.append(mine(chain[-1], at=int(time.time()) + n))
    assert give(chain[-1:]).returncode == 0
time.sleep(12)
status = run("tessera-relay", "status", "--config", settings(2))
verdict(
    status.returncode == 1 and state("client") != "fresh",
    (
        f"12 s after its peers reached {chain[-1].height}, relay 2's status exits"
        f" {status.returncode} ({status.stdout.splitlines()[0]}), and its client is"
        f" {state('client')} at {KNOWN[tip('client')].height}"
    ),
)
