#!/usr/bin/python3
"""A shorter branch with more work ends below --from. `follow --ordered` must disconnect the blocks
that it replaces.

--control: the stream starts below the fork.
"""
from kit.bridges import save
from kit.harness import CONTROL, DIR, ROSTER, events, start, until, verdict
from kit.retargets import fast_branch, relays_on_slow_chain


def told(kind):
    return [event["hash"] for event in events("client", kind)]


slow = relays_on_slow_chain()
flags = ["--state", DIR / "state", "--ordered", "--from", 5 if CONTROL else 25]
start("client", "tessera-client", "follow", "--roster", ROSTER, *flags)
assert until(lambda: slow[-1].hash in told("connect"), 15)

fast = fast_branch(slow, 23)
assert save(fast).returncode == 0
assert until(lambda: told("tip")[-1] == fast[-1].hash, 10)
owed = [block.hash for block in reversed(slow[10 if CONTROL else 24 :])]
verdict(
    until(lambda: told("disconnect") == owed, 6),
    f"{len(told('disconnect'))} of {len(owed)} replaced blocks were disconnected",
)
