#!/usr/bin/python3
"""A bridge times --compare-peer beside the relays, gives that peer nothing, and `report` has the
leads of all its runs, also after a kill that has torn a line.
"""
import json
import socket
import time

from kit.bridges import save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import DIR, init, output, ready, relay, run, until, verdict
from kit.peer_node import PeerNode

init()
relay(0)
relay(1)
assert ready()
peer, listener, blocks = PeerNode(), socket.create_server(("127.0.0.1", 8333)), empty_chain(4)
assert save(blocks[:1]).returncode == 0
peer.take(blocks[0].raw)


def report(*flags):
    return run("tessera-client", "report", "--state", DIR / "state", *flags)


def compared():
    return json.loads(report("--json").stdout)["compare_peer"]


for number, block in enumerate(blocks[1:], 1):
    bridge = start_bridge("--state", DIR / "state", "--compare-peer", 8333)
    peer.greet(listener.accept()[0])
    assert until(lambda: output("bridge").count("8333, is connected") == number, 10)
    assert until(lambda: peer.links, 10)
    if number == 3:
        peer.take(block.raw)
        time.sleep(0.3)
    assert save([block]).returncode == 0 and until(lambda: block.hash in output("bridge"), 10)
    time.sleep(0.3)
    peer.take(block.raw)
    assert until(lambda: compared()["blocks"] == number, 10)
    stop(bridge)
    assert until(lambda: not peer.links, 10)
    with open(max((DIR / "state/gains").iterdir()), "a") as file:
        file.write('{"hash":"0')

sums = compared()
verdict(
    sums["ahead"] == 2
    and sums["median_lead_ms"] >= 300
    and "ahead on 2 of 3" in report("--since", "1h").stdout
    and float(report("--csv").stdout.splitlines()[-1].split(",")[4]) < 0
    and report("--since", "soon").returncode == 2
    and {command for command, _ in peer.heard} == {"version", "verack", "closed"},
    report().stdout,
)
