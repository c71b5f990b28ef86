#!/usr/bin/python3
"""While the floor's copy is intact, a relay announces no less than before. Two relays change their
keys by the manual's four steps, to files in another folder, and then announce height 5. Both data
directories are restored from height 2, and the relays must stay silent.

With --control the new keys lie beside the old ones.
"""
import shutil
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, verdict
from kit.operators import edit, home, keygen, network, publish, reload, save, set_keys, soon
from kit.operators import status, stop
from kit.stores import data

NEW = "new.key" if CONTROL else "next/relay.key"
network(2, signed=True)
running = [relay(0), relay(1)]
assert ready(20)
blocks = chain.empty_chain(5)
save(blocks[:2])
for i in range(2):
    stop(running[i])
    shutil.copytree(data(i), DIR / f"backup-{i}", ignore=shutil.ignore_patterns("*.sock"))
    running[i] = relay(i)
assert ready(20)
for i in range(2):
    (home(i) / "next").mkdir()
    public = keygen(home(i) / NEW)
    set_keys(i, "relay.key", NEW)
    reload(i)
    for step in ("next-key", "--key", public), ("promote",):
        edit(ROSTER, *step, "--relay", i)
        publish(i, range(2))
    set_keys(i, NEW)
    reload(i)
    (home(i) / "relay.key").unlink()
save(blocks[2:])
time.sleep(2)
for process in running:
    stop(process)
for i in range(2):
    shutil.rmtree(data(i))
    (DIR / f"backup-{i}").rename(data(i))
    relay(i)


def announced():
    shown = filter(None, map(status, range(2)))
    return [each["tip"]["height"] for each in shown if each["advertising"]]


less = soon(lambda: min(announced(), default=5) < 5, 10)
verdict(not less, f"the relays had announced height 5, and now announce {announced()}")
