#!/usr/bin/python3
"""Status 410 must mean that no relay has the block any more. One relay keeps every block, and two
are pruned. The full one is stopped for 30 s, and meanwhile examples/deposits_by_api.py starts to
read from an old block. With --control the relay keeps running.
"""
import json
import subprocess
import sys
import time

from kit import api, chain
from kit.bridges import stop
from kit.followers import Run
from kit.harness import CONTROL, DIR, STARTED, output, ready, relay, until, verdict
from kit.keepers import one_keeps_all

BOOKS = DIR / "books.json"


def top():
    return json.loads(BOOKS.read_text())["top"] if BOOKS.exists() else None


full, made = one_keeps_all()
follower = Run("--state", DIR / "state", "--api", api.PORT)
assert until(lambda: follower.at(made[-1]), 15)

if not CONTROL:
    stop(full, 15)
time.sleep(20)
reader = subprocess.Popen(
    [sys.executable, "-B", "examples/deposits_by_api.py", f"http://127.0.0.1:{api.PORT}", BOOKS]
    + [made[9].hash, "0014" + chain.key(0)[2].hex()],
    stdout=open(DIR / "reader.log", "a"),
    stderr=subprocess.STDOUT,
    start_new_session=True,
)
STARTED.append(reader)
asked = time.monotonic()
during = api.get(f"/block/{made[5].hash}")[0]
time.sleep(max(0, asked + 10 - time.monotonic()))
if not CONTROL:
    relay(0)
    assert ready(10, 3)

assert until(lambda: api.get(f"/block/{made[5].hash}") == (200, made[5].raw), 20), "it is gone"
until(lambda: top() == made[-1].hash or reader.poll() is not None, 40)
verdict(
    during != 410 and top() == made[-1].hash,
    f"status {during} at first, and 200 later; the reader has the tip: {top() == made[-1].hash},"
    f" with exit code {reader.poll()}: {output('reader')[-200:] if reader.poll() else ''}",
)
