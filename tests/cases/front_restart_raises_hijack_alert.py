#!/usr/bin/python3
"""A restart raises no alert. A relay's second front, which has an address of its own, is stopped
for 20 s and started again. `paths`, from which the alert is drawn, must call no address lost.
"""
import time

from kit.followers import Run
from kit.fronts import Site
from kit.harness import until, verdict
from kit.operators import losses, stop

called_lost = set()


def watch(seconds):
    for _ in range(2 * seconds):
        called_lost.update(address for address, is_lost in losses(1).items() if is_lost)
        time.sleep(0.5)


def is_well():
    return set(losses(1).values()) == {False}


site = Site(2)
clients = [Run("--bind", f"10.16.{n}.1") for n in range(24)]
assert until(is_well, 60)
stop(site.processes[1])
watch(20)
site.start(1)
watch(35)
verdict(not called_lost and until(is_well, 60), f"called lost: {called_lost or 'none'}")
