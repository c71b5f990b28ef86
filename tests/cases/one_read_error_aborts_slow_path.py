#!/usr/bin/python3
"""One passing read error while the coin database is written must cost a retry, and not the process.

A single pread of `coindb-incoming` fails with EIO: the first one after that of the table's
start.

--control: no read fails.
"""
import os
import time

from kit import chain
from kit.harness import CONTROL, DIR, init, output, ready, relay, sh, verdict
from kit.meters import coinbase_block, like_tessera, submit_all
from kit.stores import status

(DIR / "fail.c").write_text(
    r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t size, off_t at) {
  static int saw_start;
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/coindb-incoming")) {
    if (at == 0) saw_start = 1;
    else if (saw_start && unlink(getenv("FAIL_ONCE")) == 0) { errno = EIO; return -1; }
  }
  return syscall(SYS_pread64, fd, to, size, at);
}"""
)
sh(f"cc -shared -fPIC -o {DIR}/fail.so {DIR}/fail.c")
ONCE, COINS = DIR / "once", chain.outputs([1000]) * 48_000
if not CONTROL:
    ONCE.touch()

init()
like_tessera()
relay(0, env={**os.environ, "LD_PRELOAD": str(DIR / "fail.so"), "FAIL_ONCE": str(ONCE)})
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
