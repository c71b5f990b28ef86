#!/usr/bin/python3
"""A host that is killed, cut off or paused in the middle of a run makes it void.

Every part must end and name that host, and leave no process and no working folder behind.
"""
# Variant: FAULT=cut
# Variant: FAULT=pause
# Variant: PART=0
import contextlib
import os
import signal
import time

from kit.harness import DIR, output, sh, until, verdict
from kit.lab_hosts import Hosts, left_behind, processes_of, summary

FAULT, PART = os.environ.get("FAULT", "kill"), int(os.environ.get("PART", 1))
(DIR / "scenario.toml").write_text(
    "relays = 2\nnodes = 3\npools = 1\n"
    f"blocks = {{count = 2, bytes = 9000, interval_s = {4 if FAULT == 'pause' else 60}}}\n"
)
hosts = Hosts(["clients"], ["relays"], ["relays"])
for part in range(3):
    hosts.start(part)
assert until(lambda: "block 0" in output("part-0"), 120)


def send(number):
    for process in processes_of(f"out-{PART}"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, number)


if FAULT == "kill":
    hosts.parts[PART].kill()
elif FAULT == "cut":
    sh(f"ip link set v{PART} down")
else:
    send(signal.SIGSTOP)
    time.sleep(2)
    send(signal.SIGCONT)
ends = hosts.wait(50)
reason = f"part {PART} (lab-{PART}:7400) " + ("lagged by" if FAULT == "pause" else "was lost")
said = [output(f"part-{part}") for part in range(3) if part != PART]
verdict(
    all(code == 2 for part, (code, _) in ends.items() if part != PART or FAULT != "kill")
    and all("The run is void" in text and reason in text for text in said)
    and not any("Promised" in text for text in said)  # That table would mean nothing.
    and (PART == 0 or any(reason in why for why in summary()["void"]))
    and until(lambda: not left_behind(), 20),
    (ends, left_behind()),
)
