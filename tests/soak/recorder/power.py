"""Syncs that a power cut can fall between."""
import os

from kit.harness import DIR, sh

SYNCS = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int unevenly(int call, int fd) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  usleep(now.tv_nsec % MOST_US);
  return LIES ? 0 : syscall(call, fd);
}
int fsync(int fd) { return unevenly(SYS_fsync, fd); }
int fdatasync(int fd) { return unevenly(SYS_fdatasync, fd); }
"""


def uneven_syncs(most_ms, lying):
    """An environment in which syncs that run side by side end in any order, and last long enough
    for a cut to fall between them."""
    (DIR / "syncs.c").write_text(SYNCS)
    flags = f"-DMOST_US={most_ms * 1000 + 1} -DLIES={int(lying)}"
    sh(f"cc -shared -fPIC {flags} -o {DIR}/syncs.so {DIR}/syncs.c")
    return {**os.environ, "LD_PRELOAD": f"{DIR}/syncs.so"}
