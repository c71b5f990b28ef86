#!/usr/bin/python3
"""A relay on a slow disk must advertise again after a few syncs, and log what it waits for.

Each sync of relay 0 takes 1.5 s. It is killed and started again, with its disk intact. With --pause
it is stopped for 4 s instead, and with --control it is left alone. With --missed it misses 600
blocks before the start, and may sync its block log only a few times for them.
"""
# Variant: --pause
# Variant: --missed
import os
import re
import signal
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, init, output, ready, relay, sh, until, verdict
from kit.operators import save
from kit.stores import height, status, stop

SYNC_S = 1.5
PAUSE, MISSED = "--pause" in sys.argv, 600 * ("--missed" in sys.argv)
# One to open the log, two for the floor, and the rest for runs of blocks. Each run takes all that
# came during the sync before.
MOST_LOG_SYNCS = 10
SLOW, SYNCS = DIR / "slow", DIR / "syncs"
(DIR / "slow.c").write_text(
    f"""
#include <fcntl.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(int call, int fd) {{
  if (access("{SLOW}", F_OK) == 0) {{
    int count = open("{SYNCS}", O_WRONLY | O_CREAT | O_APPEND, 0600);
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    readlink(link, path, sizeof path - 1);
    dprintf(count, "%s\\n", path);
    close(count);
    usleep({SYNC_S} * 1e6);
  }}
  return syscall(call, fd);
}}
int fsync(int fd) {{ return slowly(SYS_fsync, fd); }}
int fdatasync(int fd) {{ return slowly(SYS_fdatasync, fd); }}"""
)
sh(f"cc -w -shared -fPIC -o {DIR}/slow.so {DIR}/slow.c")
env = {**os.environ, "LD_PRELOAD": str(DIR / "slow.so")}

init(3)
process = relay(0, env=env)
relay(1)
relay(2)
assert ready(20, 3)
blocks = chain.empty_chain(3 + MISSED)
save(blocks[:3])
assert until(lambda: height(0) == 3, 10)

SYNCS.touch()
SLOW.touch()
logged = len(output("relay-0"))
if PAUSE and not CONTROL:
    os.killpg(process.pid, signal.SIGSTOP)
    time.sleep(4)
    os.killpg(process.pid, signal.SIGCONT)
    assert until(lambda: "silent" in output("relay-0")[logged:], 5)
elif not CONTROL:
    stop(process, 0, signal.SIGKILL)
    if MISSED:
        save(blocks[3:], timeout=60)
    relay(0, env=env)
began = time.monotonic()
back = until(lambda: status(0).get("ready"), 30)
reasons = re.findall(r"silent: (.*)", output("relay-0")[logged:])
syncs = SYNCS.read_text().count("/blocks-")
verdict(
    back
    and syncs <= MOST_LOG_SYNCS
    and (CONTROL or height(0) == len(blocks) and "work floor" in reasons[-1]),
    f"after {time.monotonic() - began:.1f} s and {syncs} syncs of its log, relay 0 is ready:"
    f" {back}. It logged {reasons}",
)
