#!/usr/bin/python3
"""A front that has lost its feed must come back by itself. The feed's link carries 100 Mbit/s, and
the front serves eight blocks of 3.9 MB over it. The feed is then cut for 3 s, or with RESTART=1 the
front is restarted. --control has the same fault on a link of 200 Mbit/s.
"""
# Variant: RESTART=1
import os
import time

from kit.fronts import Site
from kit.harness import CONTROL, output, sh, until, verdict

MBIT, SIZE = 200 if CONTROL else 100, 3_900_000
site = Site(2)
sh(f"tc qdisc add dev v1 root tbf rate {MBIT}mbit burst 256kb latency 20ms")
for _ in range(8):
    site.mine(SIZE)
    time.sleep(1)
assert until(lambda: site.is_ready(1), 5)
if "RESTART" in os.environ:
    site.restart(1)
else:
    site.cut_feed(1)
    time.sleep(3)
    site.on(1, "nft flush ruleset")
began = time.monotonic()
back = until(lambda: site.is_ready(1), 40)
verdict(
    back,
    f"the front {'serves' if back else 'does not serve'} {time.monotonic() - began:.0f} s later;"
    f" the relay has ended its feed {output('front-0').count('has ended')} times:"
    f" {output('front-0').splitlines()[-1]}",
)
