#!/usr/bin/python3
"""A reload must refuse whatever would stop the next start, and then change nothing. Here
feed_listen is set to a port that another program holds. Then a front restarts, and the slow path is
killed. --control reloads the settings unchanged.
"""
import os
import signal
import sys

from kit.fronts import FEED_PORT, Site
from kit.harness import CONTROL, output, settings, start, until, verdict
from kit.meters import child
from kit.operators import said

site = Site(2)
HOLD = "import socket, time; s = socket.create_server(('', 9100)); print('held'); time.sleep(100)"
start("other", sys.executable, "-uc", HOLD, before=site.hosts[0])
assert until(lambda: "held" in output("other"), 10)
if not CONTROL:
    settings(0).write_text(settings(0).read_text().replace(f":{FEED_PORT}", ":9100"))
reloaded = site.command(0, "reload")
site.restart(1)
fed = until(lambda: site.is_ready(1), 10)
os.kill(child(site.processes[0], "tessera-slow"), signal.SIGKILL)
runs = until(lambda: site.is_ready(0), 10)
verdict(
    reloaded.returncode == (0 if CONTROL else 2) and fed and runs,
    f"reload says {said(reloaded)} The front has {'its' if fed else 'no'} feed. The relay's last"
    f" words: {output('front-0').splitlines()[-1]}",
)
