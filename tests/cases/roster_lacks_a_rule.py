#!/usr/bin/python3
"""A client whose roster lacks the network's rule of difficulty must name that as the reason for
`stale`, also when the header that it refuses is not the tip's. With --control it has the rule.
"""
from kit.bridges import save
from kit.harness import CONTROL, DIR, ROSTER, events, start, state, until, verdict
from kit.retargets import fast_branch, relays_on_slow_chain

slow = relays_on_slow_chain()
assert save(fast_branch(slow, 26)).returncode == 0
own = DIR / "own.toml"
rules = ROSTER.read_text()
own.write_text(rules if CONTROL else rules.replace("retarget_interval = 10\n", ""))
start("node", "tessera-client", "follow", "--roster", own, "--history", 26)
assert until(lambda: state("node"), 10)
said = events("node", "status")[-1]
verdict(
    said["state"] == "fresh"
    if CONTROL
    else said["reason"] == "other_chain" and "difficulty" in said["detail"],
    said,
)
