#!/usr/bin/python3
"""With --state, the first line of `follow` repeats the last run's tip (K9).

It is restarted 30 times with no other flag. --control has no relay running at the restarts.
"""
import json
import time

from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    blocks,
    init,
    output,
    ready,
    relay,
    start,
    state,
    submit,
    until,
    verdict,
)

init()
relays = [relay(0), relay(1)]
assert ready()


def follow(label):
    return start(label, "tessera-client", "follow", "--roster", ROSTER, "--state", DIR / "state")


((block, raw),) = blocks(100, 1)
client = follow("first")
assert submit(raw).returncode == 0 and until(
    lambda: block in output("first") and state("first") == "fresh", 10
)
time.sleep(1.5)
client.terminate()
client.wait()
if CONTROL:
    for each in relays:
        each.terminate()
        each.wait()
others = []
for i in range(30):
    client = follow(f"run{i}")
    assert until(lambda: "\n" in output(f"run{i}"), 10)
    time.sleep(0.1)
    client.terminate()
    client.wait()
    if (line := json.loads(output(f"run{i}").split("\n")[0]))["event"] != "tip":
        others.append(line)
verdict(
    not others, f"in {len(others)} of 30 restarts the first line was another, such as {others[:1]}"
)
