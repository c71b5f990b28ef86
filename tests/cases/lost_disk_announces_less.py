#!/usr/bin/python3
"""A relay that has lost its data directory must not announce less work than before.

Two relays announce height 5 and are stopped. No client has heard them. Both data directories go
back to height 2. The relays must stay silent until they have the blocks again.

--witness: only relay 0 holds and announces the last block, which relay 1 never gets. Relay 0 loses
every disk, and comes back with its key from a backup. Relay 1 has restarted too, and must remember.

--control: nothing is lost.
"""
# Variant: --witness
import re
import shutil
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, run, sh, until, verdict
from kit.meters import submit_all
from kit.stores import data, height, padded, status, stop

WITNESS = "--witness" in sys.argv
init()
relays = [relay(0), relay(1)]
assert ready()
main = chain.empty_chain(4)
main.append(padded(main[-1], 100_000))


def stop_both():
    for i in range(2):
        stop(relays[i], i)


submit_all(main[:2])
stop_both()
for i in range(2):
    shutil.copytree(data(i), DIR / f"old-{i}", ignore=shutil.ignore_patterns("*.sock"))
relays = [relay(0), relay(1)]
assert ready()
submit_all(main[2:4])
if WITNESS:
    port = re.search(r'mesh_addresses = \["127.0.0.1:(\d+)', ROSTER.read_text())[1]
    sh(
        "nft 'add table inet t; add chain inet t in { type filter hook input priority 0; };"
        f" add rule inet t in udp sport {port} udp length gt 900 drop'"
    )
    (DIR / "last").write_bytes(main[4].raw)
    run("tessera-client", "submit", "--roster", ROSTER, "--relay", 0, "--timeout", 2, DIR / "last")
    assert until(lambda: height(0) == 5, 10) and height(1) == 4
else:
    submit_all(main[4:])
time.sleep(2)
stop_both()
if WITNESS:
    sh("nft delete table inet t")

if not CONTROL and WITNESS:
    shutil.rmtree(data(0))
    for copy in data(0).parent.glob("floor-*"):
        copy.unlink()
elif not CONTROL:
    for i in range(2):
        shutil.rmtree(data(i))
        (DIR / f"old-{i}").rename(data(i))
relays = [relay(0), relay(1)]


def announces_less():
    now = status(0)
    return now.get("advertising") and now["tip"]["height"] < 5


less = until(announces_less, 6)
seen = height(0), status(0)["silent_because"]
submit_all(main)
back = until(lambda: all(status(i).get("ready") and height(i) == 5 for i in range(2)), 15)
verdict(
    not less and back,
    f"relay 0 announced less: {bool(less)}; it was at {seen}; both came back at height 5: {back}",
)
