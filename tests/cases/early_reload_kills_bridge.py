#!/usr/bin/python3
"""A reload just after the start must not end the bridge. Its unit is Type=exec, and systemd
restarts nothing that SIGHUP ended.
"""
import signal
import time

from kit.harness import DIR, ROSTER, init, known_bug, start, verdict

known_bug("bridge-10")

init()
fatal: list[int] = []
for milliseconds in (0, 2, 5, 10, 20, 50, 100, 200):
    process = start(
        "bridge", "tessera-client", "bridge", "--roster", ROSTER, "--state", DIR / "state"
    )
    time.sleep(milliseconds / 1000)
    process.send_signal(signal.SIGHUP)
    time.sleep(0.5)
    if process.poll() is not None:
        fatal.append(milliseconds)
    process.kill()
    process.wait()
verdict(not fatal, f"SIGHUP ended it at these milliseconds after its start: {fatal}")
