#!/usr/bin/python3
"""`drain` of a whole site keeps any client that hears no other relay. The site has a shared
address, and its router uses a front only while /readyz is 200, as fronts.md says and
tessera-announce does. The node is cut off from the other relay, and must stay `fresh` while `drain`
waits.

With --control the router heeds no health check.
"""
import re
import subprocess
import threading
import time

from kit.followers import Run
from kit.fronts import SHARED, Site
from kit.harness import CONTROL, output, settings, sh, until, verdict
from kit.operators import drain_waits

site = Site(2, ports=2)
MONITORS = re.search('monitor = "(.*)"', settings(0).read_text())[1], "127.0.0.1:8402"


def is_healthy(i):
    words = "curl", "-fs", "--noproxy", "*", "-o", "/dev/null", f"http://{MONITORS[i]}/readyz"
    return subprocess.run([*site.hosts[i], *words], capture_output=True).returncode == 0


def router():
    while True:
        healthy = list(filter(is_healthy, range(2)))
        site.route(healthy) if healthy else sh(f"ip route replace blackhole {SHARED}/32")
        time.sleep(0.2)


assert all(map(is_healthy, range(2)))
sh(
    "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
    " add rule inet cut in ip saddr 10.16.0.1 ip daddr 10.8.0.1 drop'"
)
if not CONTROL:
    threading.Thread(target=router, daemon=True).start()
node = Run("--bind", "10.16.0.1")
site.mine(1000)
assert until(lambda: node.at(site.tip), 20)
waits = drain_waits(0)
site.mine(1000)
served = until(lambda: node.at(site.tip), 10)
verdict(waits and served, f"the node is {node.state()}, has the block: {served}; {output('drain')}")
