#!/usr/bin/python3
"""Purging `tessera` must leave the bridge enabled if `tessera-client` has replaced that package.
The script runs on empty folders of this case's own. With --control nothing has replaced it.
"""
from pathlib import Path

from kit.harness import CONTROL, sh, verdict

WANTS = Path("/etc/systemd/system/multi-user.target.wants")
for folder in "/etc", "/run", "/var/lib", "/usr/lib/systemd/system":
    sh(f"mount -n -t tmpfs tmpfs {folder}")
WANTS.mkdir(parents=True)
for unit in "relay", "bridge":
    (WANTS / f"tessera-{unit}.service").touch()
if not CONTROL:
    Path("/usr/lib/systemd/system/tessera-bridge.service").touch()
sh("packaging/debian/postrm purge")
enabled = [link.name for link in WANTS.iterdir()]
verdict(enabled == ([] if CONTROL else ["tessera-bridge.service"]), f"enabled: {enabled}")
