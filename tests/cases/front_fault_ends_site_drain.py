#!/usr/bin/python3
"""`drain` of a site keeps a client that hears no other relay, also if the further front that has
its polls dies. The router heeds /readyz, as fronts.md says.

With --feed that front's feed is cut for 8 s instead. With --control nothing befalls the front.
With --no-drain the site does not drain.
"""
# Variant: --feed
import re
import subprocess
import sys
import threading
import time

from kit.followers import Run
from kit.fronts import SHARED, Site
from kit.harness import CONTROL, DIR, output, settings, sh, until, verdict
from kit.operators import drain_waits

site = Site(2, ports=2)
MONITORS = re.search('monitor = "(.*)"', settings(0).read_text())[1], "127.0.0.1:8402"


def is_healthy(i):
    words = "curl", "-fs", "--noproxy", "*", f"http://{MONITORS[i]}/readyz"
    return subprocess.run([*site.hosts[i], *words], capture_output=True).returncode == 0


def router():
    """This client's flows hash to front 1 while that is healthy."""
    while True:
        healthy = list(filter(is_healthy, range(2)))
        site.route(healthy[-1:]) if healthy else sh(f"ip route replace blackhole {SHARED}/32")
        time.sleep(0.2)


assert all(map(is_healthy, range(2)))
sh(
    "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
    " add rule inet cut in ip saddr 10.16.0.1 ip daddr 10.8.0.1 drop'"
)
threading.Thread(target=router, daemon=True).start()
node = Run("--bind", "10.16.0.1")
site.mine(1000)
assert until(lambda: node.at(site.tip), 20)
(DIR / "drain.log").touch()
assert "--no-drain" in sys.argv or drain_waits(0)
if "--feed" in sys.argv and not CONTROL:
    site.cut_feed(1)
    time.sleep(8)
    site.on(1, "nft flush ruleset")
elif not CONTROL:
    site.signal(1, 9)
time.sleep(15)
site.mine(1000)
served = until(lambda: node.at(site.tip), 10)
states = [line["state"] for line in node.of("status")]
verdict(
    served and "Drained" not in output("drain"),
    f"the node said {states}, has the block: {served}; drain: {output('drain')!r}",
)
