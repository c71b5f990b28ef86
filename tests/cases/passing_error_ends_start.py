#!/usr/bin/python3
"""One passing error from the data directory at a start must cost a retry, and not the relay.

CALL names the call that fails once with EIO, in each of the relay's programs.

--control: nothing fails.
"""
# Variant: CALL=flock
import os

from kit.harness import CONTROL, DIR, init, output, ready, relay, sh, verdict
from kit.stores import data

(DIR / "fail.c").write_text(
    r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int fails(const char* call) {
  char done[4096];
  if (strcmp(call, getenv("CALL")) != 0) return 0;
  sprintf(done, "%s-%s", getenv("FAILED"), program_invocation_short_name);
  if (open(done, O_CREAT | O_EXCL, 0600) < 0) return 0;
  errno = EIO;
  return 1;
}
int access(const char* path, int mode) {
  if (mode != F_OK && strcmp(path, getenv("DATA")) == 0 && fails("access")) return -1;
  return ((int (*)(const char*, int))dlsym(RTLD_NEXT, "access"))(path, mode);
}
int flock(int fd, int how) {
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strcmp(path, getenv("DATA")) == 0 &&
      fails("flock"))
    return -1;
  return ((int (*)(int, int))dlsym(RTLD_NEXT, "flock"))(fd, how);
}"""
)
sh(f"cc -shared -fPIC -o {DIR}/fail.so {DIR}/fail.c")
init()
data(0).mkdir(exist_ok=True)
faulty = {
    "LD_PRELOAD": str(DIR / "fail.so"),
    "CALL": "none" if CONTROL else os.environ.get("CALL", "access"),
    "DATA": str(data(0)),
    "FAILED": str(DIR / "failed"),
}
relay(0, env={**os.environ, **faulty})
relay(1)
started = ready(20)
assert CONTROL or list(DIR.glob("failed-*"))
verdict(started, f"relay 0 said: {output('relay-0')[-300:]!r}")
