#!/usr/bin/python3
"""A relay with two mesh addresses must stay in the mesh when one leaves its host.

Relay 2 has `mesh_listen = ["0.0.0.0:8401"]`. With --boot it has the default, but starts while its
first address is absent. Later one address goes, as when a link loses its carrier.
--control has the default, and both addresses at the start.
"""
# Variant: --boot
import sys
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, init, other_host, ready, relay, sh, verdict
from kit.operators import add_setting, edit, headline, height, save, soon, status

BOOT = "--boot" in sys.argv
init(3)
there = other_host(0)
sh("ip addr add 10.8.0.1/32 dev lo && ip route add 10.7.0.0/16 via 10.9.0.2")
for i, mesh in enumerate(
    [["10.8.0.1:8401"], ["10.8.0.1:8411"], ["10.7.1.1:8401", "10.7.2.1:8401"]]
):
    edit(ROSTER, "move", "--relay", i, *[word for a in mesh for word in ("--mesh-address", a)])


def address(verb, number):
    sh(f"{' '.join(there)} ip addr {verb} 10.7.{number}.1/32 dev eth0")


address("add", 2)
if CONTROL or not BOOT:
    address("add", 1)
if not CONTROL and not BOOT:
    add_setting(2, 'mesh_listen = ["0.0.0.0:8401"]')
for i in range(3):
    relay(i, before=there if i == 2 else ())
assert ready(20, 3)
address("replace", 1)
first, second = chain.empty_chain(2)
save([first])
assert soon(lambda: height(2) == 1, 2)
address("del", 2 if BOOT else 1)
time.sleep(5)
save([second])
good = soon(lambda: height(2) == 2, 20)
heard = [peer["heard"] for peer in status(2)["peers"]]
verdict(good and all(heard), f"height {height(2)} of 2; hears {heard}; {headline(2)}")
