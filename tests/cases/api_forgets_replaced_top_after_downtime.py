#!/usr/bin/env python3
"""With `--state`, the API must lead a reader on from its top block, also if that was replaced. A
follower and examples/deposits_by_api.py stop on a block that then loses its race, and start again
800 blocks later. With --control they are away for 300 blocks.

--bridge: a bridge serves the API. It reads no older headers unasked, and is restarted once more
before the reader comes.
"""
# Variant: --bridge
import json
import signal
import subprocess
import sys
import time

from kit import api, chain
from kit.bridges import save, start_bridge, stop
from kit.followers import Run
from kit.harness import CONTROL, DIR, STARTED, init, output, ready, relay, until, verdict

BOOKS = DIR / "books.json"
SCRIPT = "0014" + chain.key(0)[2].hex()


def top():
    return json.loads(BOOKS.read_text())["top"] if BOOKS.exists() else None


def start_client(tip):
    flags = "--state", DIR / "state", "--api", api.PORT
    client = start_bridge(*flags) if "--bridge" in sys.argv else Run(*flags).process
    assert until(
        lambda: api.is_up() and json.loads(api.get("/status")[1])["tip"]["hash"] == tip.hash, 30
    )
    return client


def start_both(tip):
    follower = start_client(tip)
    address = f"http://127.0.0.1:{api.PORT}"
    STARTED.append(
        subprocess.Popen(
            [sys.executable, "-B", "examples/deposits_by_api.py", address, BOOKS]
            + [shared[0].hash, SCRIPT],
            stdout=open(DIR / "reader.log", "a"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    )
    return follower, STARTED[-1]


init()
relay(0)
relay(1)
assert ready()
shared = chain.empty_chain(20)
loser = chain.mine(shared[-1], tag=1)
assert save([*shared, loser]).returncode == 0
follower, reader = start_both(loser)
assert until(lambda: top() == loser.hash, 15)
time.sleep(1.5)
reader.terminate()
stop(follower, signal.SIGTERM)

later = chain.empty_chain(300 if CONTROL else 800, shared[-1])
assert save(later).returncode == 0
if "--bridge" in sys.argv:
    stop(start_client(later[-1]), signal.SIGTERM)
follower, reader = start_both(later[-1])
until(lambda: top() == later[-1].hash or reader.poll() is not None, 60)
height = json.loads(BOOKS.read_text())["height"]
verdict(
    top() == later[-1].hash,
    f"the reader is at height {height} of {later[-1].height}, with exit code {reader.poll()}:"
    f" {output('reader')[-200:] if reader.poll() else ''}",
)
