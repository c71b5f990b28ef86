#!/usr/bin/python3
"""C5, K13: `saved`, and exit 0, mean that two relays have validated the block and hold it on disk.

The relays keep 100 blocks and have dropped the oldest of 400. All 400 files are submitted again.
Control: they keep all.
"""
import time

from kit import chain
from kit.bridges import relay_status, save
from kit.followers import spans
from kit.harness import CONTROL, init, ready, relay, settings, verdict

init()
if not CONTROL:
    for i in (0, 1):
        settings(i).write_text("retain_blocks = 100\n" + settings(i).read_text())
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(400)
for i in range(0, 400, 50):
    assert save(made[i : i + 50]).returncode == 0
time.sleep(2)
done = save(made, timeout=10)
time.sleep(2)
lowest = min(relay_status(i)["store"]["lowest_block"] for i in (0, 1))
false = [b.height for b in made if f"saved {b.hash}" in done.stdout and b.height < lowest]
verdict(
    not false,
    (
        f"exit {done.returncode}; no relay holds a block below {lowest}; called saved though below"
        f" that: {spans(false)}"
    ),
)
