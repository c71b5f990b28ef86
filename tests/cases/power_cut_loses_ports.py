#!/usr/bin/python3
"""`--state` keeps the client's ports, and survives power cuts. A client has been `fresh` for 10 s
when its power fails. After the restart it must speak from the same port, since a signed move is
sent only there.

--control: the client is only killed.
"""
import json
import time

from kit.followers import Run
from kit.harness import CONTROL, run, until, verdict
from kit.neighbours import relays
from kit.power import own_disk


def follow():
    client = Run("--state", disk.at / "state", "--bind", "127.4.0.1")
    assert until(lambda: client.state() == "fresh", 15)
    status = run("tessera-client", "status", "--state", disk.at / "state", "--json").stdout
    return client, {
        path["local"] for relay in json.loads(status)["relays"] for path in relay["paths"]
    }


relays()
disk = own_disk()
first, before = follow()
time.sleep(10)
if not CONTROL:
    disk.cut()
first.process.kill()
first.end()
assert disk.restore() == "synced"
_, after = follow()
verdict(before == after, f"it spoke from {before}, and now from {after}")
