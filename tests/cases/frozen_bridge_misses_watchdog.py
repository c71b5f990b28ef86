#!/usr/bin/python3
"""Under its unit's watchdog a bridge gives signs of life, also with no relay in reach. They stop
while its own thread or its client's stands still, and go on afterwards.
"""
import ctypes
import os
import socket
import time
from pathlib import Path

from kit.bridges import start_bridge
from kit.harness import init, verdict

SEIZE, INTERRUPT, DETACH, ALL_THREADS = 0x4206, 0x4207, 17, 0x40000000
ptrace = ctypes.CDLL(None).ptrace
assert "\nWatchdogSec=" in Path("packaging/tessera-bridge.service").read_text()
init()
systemd = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
systemd.bind("\0systemd")
os.environ.update(NOTIFY_SOCKET="@systemd", WATCHDOG_USEC="200000")
bridge = start_bridge(fresh=False)


def gives_sign(seconds):
    systemd.settimeout(seconds)
    try:
        return systemd.recv(100) == b"WATCHDOG=1" or gives_sign(seconds)
    except TimeoutError:
        return False


def is_missed(thread):
    assert ptrace(SEIZE, thread, 0, 0) == ptrace(INTERRUPT, thread, 0, 0) == 0
    os.waitpid(thread, ALL_THREADS)
    end = time.monotonic() + 1
    while (is_alive := gives_sign(0.5)) and time.monotonic() < end:
        pass
    assert ptrace(DETACH, thread, 0, 0) == 0 and gives_sign(10)
    return not is_alive


assert gives_sign(10)
missed = [tid for tid in map(int, os.listdir(f"/proc/{bridge.pid}/task")) if is_missed(tid)]
# The third is the watchdog's own.
verdict(bridge.pid in missed and len(missed) >= 3, f"the signs depend on {len(missed)} threads")
