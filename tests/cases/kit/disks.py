"""Disks that fail, and coin databases that grow quickly."""
import atexit
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

from kit import chain
from kit.harness import DIR, output, sh, start, submit, until
from kit.meters import coinbase_block
from kit.stores import data

COINS = 128_000


def small_disk(at, megabytes):
    at.mkdir(exist_ok=True)
    sh(f"mount -t tmpfs -o size={megabytes}m disk {at}")
    atexit.register(subprocess.run, ["umount", "-l", at])


def fill(folder):
    sh(f"! cat /dev/zero > {folder}/filler 2> /dev/null")


class ThinDisk:
    """ext4 on a loop device over a sparse file in a small pool. While the pool is full, writes pass
    and their write-back fails.
    """

    def __init__(self, at):
        self.at, self.pool = at, DIR / "pool"
        self.image = self.pool / "image"
        small_disk(self.pool, 80)
        at.mkdir(exist_ok=True)
        # The file system's own blocks stay provisioned, so its journal goes on working.
        sh(f"truncate -s 64m {self.image}")
        sh(f"mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 {self.image}")
        sh(f"fallocate -l 64m {self.image} && mount -o loop {self.image} {at} && fstrim {at}")
        atexit.register(subprocess.run, ["umount", "-l", at])

    def fill_pool(self):
        sh(f"sync -f {self.at} && fstrim {self.at}")
        fill(self.pool)

    def free_pool(self):
        (self.pool / "filler").unlink(missing_ok=True)

    def reboot(self):
        sh(f"umount {self.at} && mount -o loop {self.image} {self.at}")


def trace(pid, *flags):
    """Attaches strace, whose lines are then in output("strace")."""
    tracer = start("strace", shutil.which("strace"), "-f", "-y", "-p", pid, *flags)
    assert until(lambda: "attached" in output("strace"), 5)
    time.sleep(0.5)
    return tracer


def tables(i):
    """The megabytes of each table of a relay's coin database."""
    while True:
        try:
            return {table: os.stat(table).st_size >> 20 for table in data(i).glob("coindb-*.sst")}
        except FileNotFoundError:
            continue


def written_mb(pid):
    return int(re.search(r"wchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1]) >> 20


def grow(tip, count):
    """Every two of these blocks add a table."""
    for _ in range(count):
        tip = coinbase_block(tip, chain.outputs([1]) * COINS, COINS)
        assert submit(tip.raw).returncode == 0
    return tip


def await_rest(pid, seconds=30):
    """Until the process has written nothing for 2 s."""
    end, before = time.monotonic() + seconds, None
    while before != (before := written_mb(pid)) and time.monotonic() < end:
        time.sleep(2)
