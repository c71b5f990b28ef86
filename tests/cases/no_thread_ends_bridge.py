#!/usr/bin/python3
"""A bridge must outlive a moment in which its user may start no further task, and deliver the block
that comes then.

The bridge runs as a user of its own. For a few seconds that user is at its limit of tasks, as
when hooks or another program have used up `TasksMax`, `pids.max` or `ulimit -u`. A 500 kB block
comes from the relays meanwhile.

--control leaves the limit alone.
"""
import os
import shutil
import subprocess
import time

from kit.harness import (
    BIN,
    CONTROL,
    DIR,
    ROSTER,
    blocks,
    init,
    output,
    ready,
    relay,
    sh,
    start,
    submit,
    until,
    verdict,
)

init()
relay(0)
relay(1)
assert ready()
shutil.copy(BIN / "tessera-client", DIR)
sh(f"chmod a+rx {DIR} {DIR}/net; chmod a+r {ROSTER}")
user = str(50000 + os.getpid() % 10000)
as_user = ["setpriv", "--reuid", user, "--regid", user, "--clear-groups"]
client = start("bridge", DIR / "tessera-client", "bridge", "--roster", ROSTER, before=as_user)
assert until(lambda: "fresh" in output("bridge"), 10)
if not CONTROL:
    subprocess.run([*as_user, "prlimit", f"--pid={client.pid}", "--nproc=1:"], check=True)
block, raw = next(blocks(500_000))
assert submit(raw).returncode == 0
time.sleep(2)
if client.poll() is None:
    subprocess.run([*as_user, "prlimit", f"--pid={client.pid}", "--nproc=1000:"], check=True)
delivered = until(lambda: block in output("bridge"), 5)
verdict(
    delivered and client.poll() is None,
    (
        f"the bridge's exit code is {client.poll()}; its last line:"
        f" {output('bridge').splitlines()[-1]}"
    ),
)
