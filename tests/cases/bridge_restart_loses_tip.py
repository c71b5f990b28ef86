#!/usr/bin/python3
"""K17: the bridge may restart and its node be far behind; a fresh bridge tells the node of its tip.

The bridge restarts with --state on a 4 Mbit/s line, and a node that is below its oldest header
connects at once. Control: the node connects 5 s later.
"""
import http.client
import re
import socket
import struct
import time

from kit import chain
from kit.followers import host_on_line, padded, relays_for_other_hosts
from kit.harness import CONTROL, DIR, ROSTER, output, start, until, verdict
from kit.meters import submit_all
from kit.peer_node import PeerNode, items

relays_for_other_hosts()
there = host_on_line(0, 4, "3kb")
made = chain.empty_chain(1500)
made.append(padded(made[-1], 950_000))
submit_all(made)


def bridge(label):
    return start(
        label,
        "tessera-client",
        "bridge",
        "--roster",
        ROSTER,
        "--state",
        DIR / "state",
        "--listen",
        "10.9.0.2:8403",
        "--metrics",
        "10.9.0.2:8406",
        before=there,
    )


first = bridge("first")
assert until(lambda: "status: fresh" in output("first"), 20)
time.sleep(2)
first.terminate()
first.wait()
bridge("bridge")
assert until(lambda: "listening for nodes" in output("bridge"), 5)
if CONTROL:
    time.sleep(5)
connect = socket.create_connection
socket.create_connection = lambda address, *more: connect(("10.9.0.2", address[1]), *more)
peer = PeerNode(follows=False)
link = peer.connect()
assert until(lambda: peer.links, 5)


def headers():
    seen = len(peer.heard)
    peer.send(link, "getheaders", struct.pack("<I", 70016) + b"\1" + peer.chain[0] + bytes(32))
    time.sleep(1)
    return max([len(items(p, 81)) for c, p in peer.heard[seen:] if c == "headers"] + [0])


headers()
time.sleep(15)


def page(path):
    web = http.client.HTTPConnection("10.9.0.2", 8406)
    web.request("GET", path)
    return web.getresponse().read().decode()


told, height = headers(), re.search(r"(?m)^tessera_bridge_tip_height (\d+)", page("/metrics"))[1]
print(output("bridge"))
verdict(
    told == len(made),
    (
        f"16 s on, /ready says {page('/ready').split()[0]!r}, tip_height is {height}, and"
        f" getheaders from the genesis gives {told} of {len(made)} headers"
    ),
)
