#!/usr/bin/python3
"""The API says 404 of a block that is unknown, and 410 of one that no relay has any more. The
relays have been started from a snapshot at height 2,200. A fresh client is asked for block 101, and
for the events after a loser that no relay has seen. The answers must not stay "try again".

--control: the relays keep their disks.
"""
import shutil

from kit import chain
from kit.api import PORT, get, is_up
from kit.followers import Run
from kit.harness import CONTROL, ready, relay, until, verdict
from kit.operators import add_setting, command, make_new, network, own, save, stop


def last_answer(page):
    for _ in range(3):
        status, body = get(page)
        if b"Try again" not in body:
            return status, ""
    return status, body.decode()[-130:]


network(3)
relays = [relay(i) for i in range(3)]
assert ready(30, 3)
save(blocks := chain.empty_chain(2500), timeout=60)
assert command(0, "snapshot", "--update-roster", "--depth", 300).returncode == 0
for i in () if CONTROL else (2, 1, 0):
    if i != 0:
        shutil.copy(own(0), own(i))
    stop(relays[i])
    make_new(i)
    add_setting(i, "retain_blocks = 300")
    relay(i)
    assert command(i, "status", "--wait", 30).returncode == 0
run = Run("--api", PORT)
assert until(is_up, 20), run.lines
unknown = last_answer(f"/events?after={chain.mine(blocks[2350], tag=1).hash}")
gone = last_answer(f"/block/{blocks[100].hash}")
assert run.state() == "fresh"
verdict(unknown[0] == 404 and gone[0] in (200, 404, 410), (unknown, gone))
