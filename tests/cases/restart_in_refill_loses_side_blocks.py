#!/usr/bin/python3
"""Saved side blocks survive emptying one relay at a time, with `status --wait` after each (P3).

Two relays save 30 blocks and 20 losers. Relay 0 is emptied, and is restarted while it fetches the
losers. Their link is then out for 8 s. Relay 1 is emptied as soon as
`status --wait` has passed at relay 0. --control: no restart.
"""
import shutil
import threading
import time

from kit import chain
from kit.harness import CONTROL, init, ready, relay, sh, verdict
from kit.operators import add_setting, command, cut_link, save, soon
from kit.stores import data, logs, padded, status, stop

init(2)
for i in range(2):
    add_setting(i, "uplink_mbit = 30")
running = [relay(0), relay(1)]
assert ready(20)
best = chain.empty_chain(30)
save(best)
losers = [padded(parent, 950_000, tag=1) for parent in best[-22:-2]]
save(losers, timeout=60)


def lacking(*relays):
    stored = b"".join(log.read_bytes() for i in relays for log in logs(i))
    return sum(block.raw[-200:] not in stored for block in losers)


def restart(i, empty):
    stop(running[i], i)
    if empty:
        shutil.rmtree(data(i))
    running[i] = relay(i)


restart(0, empty=True)
assert soon(lambda: status(0).get("advertising"), 20)
if not CONTROL:
    restart(0, empty=False)
    assert soon(lambda: status(0).get("advertising"), 20)
cut_link(0, 1)
threading.Timer(8, sh, ["nft flush ruleset"]).start()
assert lacking(0)
assert command(0, "status", "--wait", 60).returncode == 0
when_ready = lacking(0)
restart(1, empty=True)
assert command(1, "status", "--wait", 60).returncode == 0
time.sleep(3)
verdict(
    not lacking(0, 1),
    f"relay 0 was ready without {when_ready} of 20 saved losers; {lacking(0, 1)} are on no disk",
)
