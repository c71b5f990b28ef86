#!/usr/bin/python3
"""A relay must outlive a spell in which its user may start no further task.

Relay 1 runs as a user of its own. Both its paths die while the supervisor cannot fork. Then they
can be started, but not their threads. --control leaves the limit alone.
"""
import os
import shutil
import signal
import subprocess
import time

from kit.harness import BIN, CONTROL, DIR, init, output, ready, relay, settings, sh, start, verdict
from kit.meters import child

init()
relay(0)
for name in ("tessera-relay", "tessera-fast", "tessera-front", "tessera-slow"):
    shutil.copy(BIN / name, DIR)
user = str(50000 + os.getpid() % 10000)
sh(f"chmod a+rx {DIR}; chown -R {user} {DIR}/net/relay-1")
sh(f"chmod a+rX {DIR}/net {DIR}/net/roster.toml")
as_user = ["setpriv", "--reuid", user, "--regid", user, "--clear-groups"]
supervisor = start("relay-1", DIR / "tessera-relay", "run", "--config", settings(1), before=as_user)
assert ready(), output("relay-1")


def limit(tasks):
    command = [*as_user, "prlimit", f"--pid={supervisor.pid}", f"--nproc={tasks}:"]
    if not CONTROL and supervisor.poll() is None:
        subprocess.run(command, check=True)


paths = [child(supervisor, name) for name in ("tessera-fast", "tessera-slow")]
limit(1)
for path in paths:
    os.kill(path, signal.SIGKILL)
time.sleep(1)
limit(6)
time.sleep(4)
limit(1000)
back = ready(20)
verdict(
    back, f"the relay's exit code is {supervisor.poll()}; its log ends: {output('relay-1')[-300:]}"
)
