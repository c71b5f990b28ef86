#!/usr/bin/python3
"""One passing read error while the coin database is written must cost a retry, and not the process.

A single pread of `coindb-incoming` fails with EIO: the first one after that of the table's
start.

--control: no read fails.
"""
import time

from kit import chain
from kit.harness import CONTROL, DIR, init, output, ready, relay, verdict
from kit.meters import coinbase_block, like_tessera, submit_all
from kit.stores import failing_reads, status

ONCE, COINS = DIR / "once", chain.outputs([1000]) * 48_000
if not CONTROL:
    ONCE.touch()

init()
like_tessera()
FAILS = f'strstr(path, "/coindb-incoming") && (at == 0 ? !++noted : noted && !unlink("{ONCE}"))'
relay(0, env=failing_reads(FAILS))
relay(1)
assert ready()
tip = chain.GENESIS
submit_all([tip := coinbase_block(tip, COINS, 48_000) for _ in range(12)])
time.sleep(3)
assert ready()
restarts = status(0)["restarts"]["slow"]
ends = [
    line for line in output("relay-0").splitlines() if "Assertion" in line or "ended with" in line
]
verdict(
    restarts == 0,
    (
        f"reads that failed: {int(not CONTROL and not ONCE.exists())}; the slow path was restarted"
        f" {restarts} time(s); "
        f"{ends}"
    ),
)
