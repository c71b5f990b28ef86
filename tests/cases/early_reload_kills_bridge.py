#!/usr/bin/python3
"""A reload just after the start must not end the bridge.

This plays systemd, which sends no reload before the unit has started: at the `exec`, or for
Type=notify at the program's word. Then it sends SIGHUP as soon as the program's first instructions
have run. Before those, no program can catch it.
"""
import os
import re
import signal
import socket
import time
from pathlib import Path

from kit.harness import DIR, ROSTER, init, start, verdict

NOTIFIES = "\nType=notify\n" in Path("packaging/tessera-bridge.service").read_text()


def as_systemd(process):
    assert not NOTIFIES or systemd.recv(100) == b"READY=1"


def at_first_instructions(process):
    while process.poll() is None:
        status = Path(f"/proc/{process.pid}/status").read_text()
        if any(int(mask, 16) & 1 for mask in re.findall(r"Sig(?:Blk|Cgt):\t(\w+)", status)):
            return


init()
fatal = []
for wait in (as_systemd, at_first_instructions):
    for milliseconds in (0, 2, 5, 10, 20, 50, 100, 200):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
            systemd.settimeout(10)
            systemd.bind("\0systemd")
            flags = "--roster", ROSTER, "--state", DIR / "state"
            env = {**os.environ, "NOTIFY_SOCKET": "@systemd"}
            process = start("bridge", "tessera-client", "bridge", *flags, env=env)
            wait(process)
            time.sleep(milliseconds / 1000)
            process.send_signal(signal.SIGHUP)
            time.sleep(0.3)
        if process.poll() is not None:
            fatal.append((wait.__name__, milliseconds))
        process.kill()
        process.wait()
verdict(not fatal, f"SIGHUP ended it at these milliseconds: {fatal}")
