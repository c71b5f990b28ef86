#!/usr/bin/python3
"""At its hidden address a pool looks like any node. So `bridge` and `follow` must refuse each port
that a stranger could call by that line, and name its flag. They must take the public address. And
`--api` and `--metrics`, which have no password, must not name the hidden address, even once it is
exposed and gets no answer.

--control: no port is tried that should be refused.
"""
import socket
from contextlib import suppress
from urllib.request import ProxyHandler, build_opener

from kit.bridges import credentials
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, output, until, verdict
from kit.hidden import PoolsHost

PUBLIC, HIDDEN, SIBLING = "10.9.0.2", "10.9.1.2", "10.9.1.3"
BINDS = "--bind", PUBLIC, "--hidden-bind", HIDDEN


def is_refused(command, flag, address):
    more = ("--trust-node-blocks",) * (command == "bridge")
    more += ("--rpc-credentials", credentials()) * (flag == "--rpc")
    ran = host.run(command, *BINDS, *more, flag, address, seconds=5)
    return ran.returncode == 2 and flag in ran.stderr and "hidden line" in ran.stderr


def page(port, target):
    opener = build_opener(ProxyHandler({}))
    return opener.open(f"http://{PUBLIC}:{port}{target}", timeout=10).read().decode()


def events():
    """Up to the line on the exposure, and a moment beyond."""
    with socket.create_connection((PUBLIC, 8407), 10) as link, suppress(TimeoutError):
        link.sendall(f"GET /events HTTP/1.1\r\nHost: {PUBLIC}\r\n\r\n".encode())
        text = ""
        while piece := link.recv(65536):
            text += piece.decode()
            link.settimeout(0.5 if "exposed" in text else 10)
    return text


relays_for_other_hosts()
host = PoolsHost(100, 100)
host.sh(f"ip addr add {SIBLING}/24 dev eth1")
shared = "--metrics", "--api", "--zmq"
ports = [("bridge", flag) for flag in ("--rpc", "--listen", *shared)]
ports += [("follow", flag) for flag in shared]
tries = [(*port, f"{at}:8409") for port in ports for at in ("0.0.0.0", "[::]", HIDDEN, SIBLING)]
tries += [("follow", "--zmq", f"tcp://{at}:8409") for at in ("*", "eth1", HIDDEN)]
taken = next((each for each in tries * (not CONTROL) if not is_refused(*each)), None)

host.bridge(*BINDS, "--metrics", f"{PUBLIC}:8406", "--api", f"{PUBLIC}:8407")
host.cut(0)
host.submit(padded_chain(1, 1000)[0])
assert until(lambda: "trouble (exposed)" in output("bridge"), 30)
host.heal()
host.cut(1)
assert until(lambda: f"answers at the local address {HIDDEN}" in output("bridge"), 30)
pages = {"status": page(8407, "/status"), "events": events(), "metrics": page(8406, "/metrics")}
assert all("exposed" in text for text in pages.values())
naming = [name for name, text in pages.items() if HIDDEN in text]
verdict(not taken and not naming, f"not refused: {taken}; pages with the hidden address: {naming}")
