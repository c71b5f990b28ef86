#!/usr/bin/python3
"""A relay refuses to run beside another with the same key, whichever starts first.

A copy of relay 0 starts at other ports while that is down, and must end once it is back.

--one-address: the copy starts second, on another host with relay 0's address. Each of the two is
reached by one peer.
"""
# Variant: --one-address
import re
import shutil
import sys

from kit.harness import DIR, init, move_relays_to, other_host, output, relay, settings, sh, start
from kit.harness import until, verdict
from kit.operators import home

ADDRESSES = "10.7.0.1", "10.7.1.1", "10.9.0.2"


def start_twin(**more):
    return start("twin", "tessera-relay", "run", "--config", config, **more)


init(3)
there = other_host()
move_relays_to(*ADDRESSES)
sh(f"ip addr del {ADDRESSES[2]}/32 dev lo && {' '.join(there)} ip addr add {ADDRESSES[0]} dev lo")
for host in "", " ".join(there):
    sh(f"{host} sh -c 'echo 1 > /proc/sys/net/ipv4/conf/all/accept_local'")
for i in range(3):
    settings(i).write_text(re.sub(r"(?m)^(mesh_)?listen = .*\n", "", settings(i).read_text()))
config = shutil.copytree(home(0), DIR / "net/twin") / "relay.toml"
relay(1)
relay(2, before=there)
if "--one-address" in sys.argv:
    first = relay(0)
    assert until(lambda: "advertising" in output("relay-0"), 20)
    twin = start_twin(before=there)
else:
    ports = 'monitor = "off"\nlisten = ["127.0.0.1:8500"]\nmesh_listen = ["127.0.0.1:8501"]\n'
    config.write_text(ports + re.sub(r"(?m)^monitor = .*\n", "", config.read_text()))
    twin = start_twin()
    assert until(lambda: "must hear from every peer" in output("twin"), 20)
    first = relay(0)
until(lambda: twin.poll() is not None, 20)
verdict(
    (first.poll(), twin.poll()) == (None, 2) and "runs already" in output("twin"),
    f"the first exits with {first.poll()}, the twin with {twin.poll()}: {output('twin')[-300:]}",
)
