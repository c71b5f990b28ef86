#!/usr/bin/python3
"""`--on-tip` runs for each tip, in order.

Two tips come while the client may start no process. With --control it always may.
"""
import os
import shutil
import time

from kit import chain
from kit.harness import BIN, CONTROL, DIR, ROSTER, output, sh, start, until, verdict
from kit.meters import submit_all
from kit.neighbours import relays

# The limit counts all of a user's processes.
ID = 50_000 + os.getpid() % 10_000
USER = "setpriv", f"--reuid={ID}", f"--regid={ID}", "--clear-groups"


def hooked():
    return [height for height in range(1, 5) if f"hook {height}" in output("client")]


def limit(tasks):
    sh(f"{' '.join(USER)} prlimit --pid {client.pid} --nproc={tasks}:")


relays()
blocks = chain.empty_chain(3)
submit_all(blocks[:1])
sh(f"chmod 755 {DIR} && install -m 644 {ROSTER} {DIR}")
flags = "--roster", DIR / "roster.toml", "--on-tip", "echo hook $TESSERA_HEIGHT"
client = start("client", shutil.copy(BIN / "tessera-client", DIR), "follow", *flags, before=USER)
assert until(hooked, 15), output("client")
limit(1000 if CONTROL else 1)
submit_all(blocks[1:])
assert until(lambda: blocks[-1].hash in output("client"), 10), output("client")
time.sleep(1)
limit(1000)
verdict(until(lambda: hooked() == [1, 2, 3], 10), f"it ran for heights {hooked()}")
