#!/usr/bin/python3
"""A pool shows volunteers only one of its addresses.

A pool with both families and no --bind starts while its UDP is cut. The roster lists one volunteer
by its IPv4 and its IPv6 address. With --control the pool has --bind for both, IPv4 first.

--late: the volunteer first accepts the pool by IPv6. Then UDP returns, and the relays have only
IPv4.
"""
# Variant: --late
import subprocess
import sys
import time

from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, DIR, other_host, sh, state, until, verdict
from kit.tcp import PORT, block_udp, follower, list_servers, open_udp, route

LATE = "--late" in sys.argv
seen = set()


def seen_by_server():
    words = "ss", "-Htn", "state", "established", "sport", str(PORT)
    lines = subprocess.check_output(words, text=True).splitlines()
    seen.update(line.split()[3].rsplit(":", 1)[0] for line in lines)
    if "packets 0 " not in subprocess.check_output(["nft", "list table ip seen"], text=True):
        seen.add("[::ffff:10.9.0.2]")
    return seen


relays_for_other_hosts()
there = other_host()
sh("ip addr add fd00::1/64 dev v0 nodad")
sh(f"{' '.join(there)} ip addr add fd00::2/64 dev eth0 nodad")
block_udp("10.9.0.2")
sh(
    "nft 'add table ip seen; add chain ip seen in { type filter hook input priority 10; };"
    " add rule ip seen in ip saddr 10.9.0.2 udp dport 8405 counter'"
)
udp, tcp = ("10.9.0.1", "[fd00::1]") if LATE else ("[::]", "[::]")
follower("server", "--serve", f"{udp}:8405", "--serve-tcp", f"{tcp}:{PORT}")
assert until(lambda: state("server") == "fresh", 15)
time.sleep(3)  # The link's IPv6 comes up.
list_servers("[fd00::1]", "10.9.0.1")
binds = ("--bind", "10.9.0.2", "--bind", "[fd00::2]:0") if CONTROL else ()
follower("pool", "--key", DIR / "net/pool.key", *binds, before=there)
until(lambda: len(seen_by_server()) > 1, 8)
assert until(lambda: state("pool") == "fresh", 10)
if LATE:
    open_udp()
    assert until(lambda: route("pool") == "relay", 20)
    until(lambda: len(seen_by_server()) > 1, 12)
verdict(len(seen_by_server()) == 1, f"the volunteer saw the pool at {sorted(seen_by_server())}")
