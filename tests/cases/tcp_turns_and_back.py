#!/usr/bin/python3
"""A client whose UDP is blocked turns to the roster file's servers, says so, and turns back.

It learns of them at a reload. Only one of them works: one refuses, one is silent, and one has
no way to the relays. Until then it says that UDP may be blocked.
"""
import signal
import socket

from kit import chain
from kit.bridges import save
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import DIR, ROSTER, other_host, output, run, sh, start, state, until, verdict
from kit.neighbours import status, tip_of
from kit.tcp import PORT, block_udp, follower, lapses, list_servers, open_udp, route, volunteer


def require(holds, seconds, what):
    if not until(holds, seconds):
        verdict(False, f"{what}: {output('client')}")


def connections():
    return status(DIR / "server")["serving"]["tcp_clients"]


relays_for_other_hosts()
there = other_host()
blocks = padded_chain(3, 900_000, chain.GENESIS)
volunteer("server", "10.7.0.1")
follower(
    "cut-off", "--serve", "10.9.1.2:8405", "--serve-tcp", f"10.9.1.2:{PORT}", before=other_host(1)
)
sh("ip addr add 10.7.0.2/32 dev lo && ip addr add 10.7.0.3/32 dev lo")
silent = socket.create_server(("10.7.0.2", PORT))
block_udp("10.9.0.0/16")

client = follower("client", before=there)
require(lambda: "UDP may be blocked" in output("client"), 15, "no hint in the log")
assert "--neighbour tcp://" in run("tessera-client", "status", "--state", DIR / "client").stdout
list_servers("10.7.0.3", "10.7.0.2", "10.9.1.2", "10.7.0.1")
client.send_signal(signal.SIGHUP)
require(lambda: (state("client"), route("client")) == ("fresh", "tcp"), 30, "it did not turn")
assert save(blocks[:1]).returncode == 0
require(lambda: tip_of("client") == blocks[0].hash, 5, "no block by TCP")

(DIR / "own.raw").write_bytes(blocks[1].raw)
flags = "--roster", ROSTER, "--state", DIR / "client", "--timeout", 10, DIR / "own.raw"
assert start("submit", "tessera-client", "submit", *flags, before=there).wait() == 0, output(
    "submit"
)

open_udp()
require(lambda: route("client") == "relay" and connections() == 0, 30, "it did not turn back")
block_udp("10.9.0.0/16")
assert save(blocks[2:]).returncode == 0
before = lapses("client")
require(
    lambda: tip_of("client") == blocks[2].hash and route("client") == "tcp", 30, "no second turn"
)
verdict(not before, f"it turned twice, and on its way back it said {before}")
