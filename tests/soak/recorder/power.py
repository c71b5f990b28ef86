"""Disks whose power can fail: ext4 on a loop device, shut down with no flush of log or data."""
import fcntl
import os
import struct
import subprocess

from kit.harness import DIR, sh
from kit.operators import soon

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7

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


class Disk:
    def __init__(self, at):
        self.at, self.image, self.canary = at, at.with_suffix(".image"), at / "canary"
        sh(f"truncate -s 2g {self.image} && mkfs.ext4 -q -J size=16 {self.image}")
        self.mount()

    def mount(self):
        sh(f"mount -o loop,noinit_itable {self.image} {self.at}")

    def arm(self):
        """Syncs what the recorder has put here. Nothing else may be using the disk."""
        self.canary.write_text("synced")
        sh(f"sync -f {self.at}")

    def cut(self):
        with open(self.canary, "r+b", buffering=0) as file:
            assert os.major(os.fstat(file.fileno()).st_dev) == LOOP_MAJOR
            file.write(b"cached")
            fcntl.ioctl(file, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))

    def restore(self):
        """Returns what the canary says now, which shows whether the cut was real."""
        unmount = ["umount", self.at]
        assert soon(lambda: subprocess.run(unmount, capture_output=True).returncode == 0, 15)
        self.mount()
        return self.canary.read_text()
