"""What the cases about the floor's copy share: a disk for it, and backups of two relays."""
import atexit
import shutil
import subprocess
import time

from kit import chain
from kit.harness import DIR, ready, relay, sh
from kit.operators import add_setting, save
from kit.stores import data, stop

DISK, MOUNT = DIR / "disk", DIR / "mnt"


def mount():
    sh(f"mount --bind {DISK} {MOUNT}")


def unmount():
    sh(f"umount {MOUNT}")


def give_floor_disk(beneath="ro"):
    """To relay 0, mounted."""
    DISK.mkdir()
    MOUNT.mkdir()
    sh(f"mount --bind -o {beneath} {MOUNT} {MOUNT}")
    mount()
    atexit.register(subprocess.run, f"umount -l {MOUNT}; umount -l {MOUNT}", shell=True)
    add_setting(0, f'floor_dir = "{MOUNT}"')


def start_and_back_up():
    """At height 2. Returns the relays, and the next three blocks."""
    relays = [relay(0), relay(1)]
    assert ready()
    main = chain.empty_chain(5)
    save(main[:2])
    time.sleep(1)
    for i in range(2):
        shutil.copytree(data(i), DIR / f"backup-{i}", ignore=shutil.ignore_patterns("*.sock", ".*"))
    return relays, main[2:]


def stop_and_restore(relays):
    for i, process in enumerate(relays):
        stop(process, i)
        shutil.rmtree(data(i))
        (DIR / f"backup-{i}").rename(data(i))
