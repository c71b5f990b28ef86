#!/usr/bin/python3
"""A flood at a site, and a fast path that dies there, must show in the metrics that TesseraFlood
and TesseraPartRestarting read, whichever machine they strike. Both machines are scraped.

They strike a further front. With --control they strike the relay's own machine.
"""
import os
import re
import socket
import subprocess
import time
from pathlib import Path

from kit import harness
from kit.fronts import Site
from kit.harness import CONTROL, settings, verdict

site = Site(2)
struck = 0 if CONTROL else 1
MONITORS = re.search('monitor = "(.*)"', settings(0).read_text())[1], "127.0.0.1:8402"
RULES = (Path(harness.__file__).resolve().parents[3] / "packaging/alerts.yml").read_text()


def seen_by(alert):
    names = re.findall(r"tessera_\w+", re.search(rf"alert: {alert}\n(.*?)labels:", RULES, re.S)[1])
    total = 0
    for host, address in zip(site.hosts, MONITORS):
        words = "curl", "-fs", "--noproxy", "*", f"http://{address}/metrics"
        page = subprocess.check_output([*host, *words], text=True)
        total += sum(map(float, re.findall(rf"(?m)^(?:{'|'.join(names)})\b.* (\S+)$", page)))
    return total


junk = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(100_000):
    junk.sendto(bytes(60), (f"10.9.{struck}.2", 8400))
parent = site.processes[struck].pid
for child in Path(f"/proc/{parent}/task/{parent}/children").read_text().split():
    if "tessera-fast" in Path(f"/proc/{child}/cmdline").read_text():
        os.kill(int(child), 9)
time.sleep(4)
drops, restarts = seen_by("TesseraFlood"), seen_by("TesseraPartRestarting")
assert "tessera-fast ended" in harness.output(f"front-{struck}")
verdict(
    drops > 90_000 and restarts == 1,
    f"the metrics show {drops:.0f} of 100000 junk datagrams, and {restarts:.0f} of 1 deaths",
)
