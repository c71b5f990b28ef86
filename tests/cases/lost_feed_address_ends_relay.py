#!/usr/bin/python3
"""A slow path that dies must be started again, and serve its mesh and its own front. Here it is
killed while the feeds' private link has lost its address, as when a network manager sees no
carrier. The address is back 3 s later. The further front must then come back too. With --restart
the whole relay starts again instead. With --control the address is never lost.
"""
# Variant: --restart
import os
import signal
import sys
import time

from kit.fronts import Site
from kit.harness import BIN, CONTROL, output, until, verdict
from kit.meters import child

site = Site(2)
site.use_private_link()
if not CONTROL:
    site.on(0, "ip addr flush dev eth1")
if "--restart" in sys.argv:
    site.on(0, f"{BIN}/tessera-relay check --config {site.file(0)}")  # As the unit does.
    site.restart(0)
else:
    os.kill(child(site.processes[0], "tessera-slow"), signal.SIGKILL)
time.sleep(3)
runs = until(lambda: site.is_ready(0), 15) and site.command(0, "reload").returncode == 0
site.on(0, "ip addr replace 10.10.0.2/24 dev eth1 && ip route replace 10.10.0.0/16 via 10.10.0.1")
verdict(
    runs and until(lambda: site.is_ready(1), 15),
    f"the relay's exit code is {site.processes[0].poll()}; its last words:"
    f" {output('front-0').splitlines()[-1]}",
)
