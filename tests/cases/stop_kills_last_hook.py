#!/usr/bin/python3
"""A stop runs every `--on-tip` that is due, or says how many it skips (K11; client-10).

Four tips wait for a hook of 0.5 s at a SIGTERM. The client is process 1 of its namespace, as in
Docker. --twice: it is not, and gets a second SIGTERM after 0.3 s. --control: neither.
"""
# Variant: --twice
import os
import signal
import subprocess
import sys
import time

from kit import chain
from kit.followers import Run, spans
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict
from kit.meters import submit_all

init()
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(6)
submit_all(made[:1])
boxed = not CONTROL and "--twice" not in sys.argv
it = Run(
    "--on-tip",
    f"sleep 0.5; echo $TESSERA_HEIGHT >> {DIR}/hook",
    before=["unshare", "--pid", "--fork"] if boxed else [],
)
assert until(lambda: it.at(made[0]), 10)
time.sleep(1)
for block in made[1:]:
    submit_all([block])
assert until(lambda: it.at(made[-1]), 10)
pid = int(subprocess.getoutput(f"ps -o pid= --ppid {it.process.pid}")) if boxed else it.process.pid
os.kill(pid, signal.SIGTERM)
if "--twice" in sys.argv:
    time.sleep(0.3)
    os.kill(pid, signal.SIGTERM)
it.process.wait()
time.sleep(3)
lost = {t["height"] for t in it.of("tip")} - set(map(int, (DIR / "hook").read_text().split()))
said = (DIR / "follow.log").read_text()
verdict(
    not lost or ("--twice" in sys.argv and "--on-tip" in said),
    (
        f"exit code {it.process.returncode}; tips whose hook never finished: {spans(lost)};"
        f" standard error: {said!r}"
    ),
)
