#!/usr/bin/python3
"""A relay's address that the clients have lost counts as lost, also while another of that relay's
fronts is off. The address of the relay's own machine is hijacked, and `paths` must name it, but not
the dead front's.

With --control the front runs on.
"""
import time

from kit.followers import Run
from kit.fronts import Site
from kit.harness import CONTROL, until, verdict
from kit.operators import losses, stop

site = Site(2)
[own], [further] = site.listen(0), site.listen(1)
clients = [Run("--bind", f"10.16.{n}.1") for n in range(24)]
assert until(lambda: set(losses(1).values()) == {False}, 60)
if not CONTROL:
    stop(site.processes[1])
time.sleep(25)
site.on(
    0,
    "nft 'add table ip h; add chain ip h in { type filter hook input priority 0; };"
    " add rule ip h in udp dport 8400 drop'",
)
named = until(lambda: losses(1)[own], 45)
verdict(named and not losses(1)[further], f"lost: {losses(1)}")
