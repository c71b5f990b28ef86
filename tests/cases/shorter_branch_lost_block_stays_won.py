#!/usr/bin/python3
"""A pool's block is `won` only while it is on the tip's chain.

The `tessera` preset. The pool mines 2,016 to 2,018. A rival branch from 2,014 has more work at
2,016 already. With --control the rival goes on to 2,018.
"""
import json
import time
import urllib.request

from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    output,
    ready,
    relay,
    rpc_body,
    run,
    start,
    until,
    verdict,
)
from kit.preset_chain import give, grow, init_preset, rivals

base, slow, quick = rivals()
own = grow(slow, 3)
winner = [quick] + grow(quick, 3 if CONTROL else 1, tag=1)
assert winner[1].work > own[-1].work
init_preset()
relay(0)
relay(1)
assert ready()
assert give(base + [slow]).returncode == 0
start(
    "bridge",
    "tessera-client",
    "bridge",
    "--roster",
    ROSTER,
    "--rpc",
    8404,
    "--state",
    DIR / "state",
)
assert until(lambda: f"tip {slow.hash}" in output("bridge"), 10)
for block in own:
    assert (
        json.load(urllib.request.urlopen("http://127.0.0.1:8404", rpc_body(block.raw).encode()))[
            "result"
        ]
        is None
    )
assert until(lambda: f"tip {own[-1].hash}" in output("bridge"), 10)
assert give(winner).returncode == 0 and until(
    lambda: f"tip {winner[-1].hash}" in output("bridge"), 10
)
time.sleep(3)


def outcomes(node):
    if isinstance(node, dict) and "outcome" in node:
        return [(node.get("height"), node["outcome"])]
    children = node.values() if isinstance(node, dict) else node if isinstance(node, list) else []
    return [each for child in children for each in outcomes(child)]


told = outcomes(
    json.loads(run("tessera-client", "status", "--state", DIR / "state", "--json").stdout)
)
assert len(told) == 3
verdict(
    all(outcome != "won" for _, outcome in told),
    (
        f"none of the pool's blocks is on the chain of the tip at {winner[-1].height}, and status"
        f" says {told}"
    ),
)
