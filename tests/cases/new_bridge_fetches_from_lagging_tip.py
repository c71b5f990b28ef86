#!/usr/bin/python3
"""A bridge fetches old blocks only if a node asks for them.

Relay 2 of three is cut off from the others at height 700, and they go on to 1,500. A new bridge
with no node hears relay 2 first, and the others once it has that tip. With --control it hears only
the others.
"""
import time

from kit.followers import padded_chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    init,
    output,
    ready,
    relay,
    sh,
    start,
    until,
    verdict,
)
from kit.meters import submit_all
from kit.neighbours import status
from kit.operators import cut_link, height
from kit.wire import relay_address

init(3)
for i in range(3):
    relay(i)
assert ready(20, 3)
old = padded_chain(700, 10)
submit_all(old)
assert until(lambda: all(height(i) == 700 for i in range(3)), 20)
time.sleep(2)  # for the checkpoint's votes
for i in range(2):
    cut_link(i, 2)
new = padded_chain(800, 10_000, old[-1])
submit_all(new, "--relay", 0)
time.sleep(2)

ports = ", ".join(str(relay_address(i)[1]) for i in ([2] if CONTROL else [0, 1]))
sh("nft 'add table ip t; add chain ip t late { type filter hook input priority 0; }'")
sh(f"nft 'add rule ip t late udp dport {{ {ports} }} drop'")
flags = "--state", DIR / "state", "--bind", "127.0.0.3", "--relays-only"
start("bridge", "tessera-client", "bridge", "--roster", ROSTER, *flags)
assert until(lambda: " tip " in output("bridge"), 20)
sh("nft flush chain ip t late")
assert until(lambda: f"tip {new[-1].hash}" in output("bridge"), 60)
assert until(lambda: status(DIR / "state")["state"] == "fresh", 60)
time.sleep(1.5)  # for the status to count all that came
received = status(DIR / "state")["received_bytes"]
verdict(received < 2_000_000, f"it received {received} bytes, and the tip has 10,000")
