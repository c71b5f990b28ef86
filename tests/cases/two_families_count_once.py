#!/usr/bin/python3
"""A client with IPv4 and IPv6 must count as one, and as none once it has stopped.

With --control the clients have only IPv4.
"""
from kit.harness import CONTROL, init, ready, relay, verdict
from kit.operators import soon, status, stop
from kit.wire import follow


def nodes():
    return sum(status(0)["network"]["clients"]["node"].values())


init(2)
relay(0)
relay(1)
assert ready(30)
clients = [follow(f"node-{i}", *(["--bind", "127.0.0.1"] * CONTROL)) for i in range(16)]
assert soon(lambda: nodes() >= len(clients), 30)
if soon(lambda: nodes() > len(clients), 25):
    verdict(False, f"{len(clients)} nodes count as {nodes()}")
for client in clients:
    stop(client)
verdict(soon(lambda: nodes() == 0, 10), f"after their stop they count as {nodes()}")
