#!/usr/bin/python3
"""A pool that once used a listed IPv6 server must still have neighbours in a later hijack.

The relays and a volunteer have IPv4. The pool has both families and no --bind. Its UDP is down for
its first seconds, so it uses the listed IPv6 server. UDP returns, and that server goes away. Later
the pool is cut off from the relays, but not from the volunteer. With --dual the relays have IPv6
too, with --restart the pool is down as the hijack begins, and with --at-once the block is mined
just then. With --control UDP works at first.
"""
# Variant: --dual
# Variant: --restart
# Variant: --at-once
import re
import sys
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, ROSTER, init, move_relays_to, other_host, ready, relay
from kit.harness import settings, sh, state, until, verdict
from kit.neighbours import stop, tip_of
from kit.operators import edit
from kit.tcp import PORT, follower, list_servers, route, volunteer

RESTART, AT_ONCE = "--restart" in sys.argv, "--at-once" in sys.argv


def drop(table, inward, outward):
    sh(
        f"{' '.join(there)} nft 'add table inet {table}; "
        + "".join(
            f"add chain inet {table} c{hook} {{ type filter hook {hook} priority 0; }}; "
            + "".join(f"add rule inet {table} c{hook} {rule} drop; " for rule in rules)
            for hook, rules in (("input", inward), ("output", outward))
        )
        + "'"
    )


def start_pool():
    return follower("pool", "--key", DIR / "net/pool.key", before=there)


init()
move_relays_to("10.8.0.1", "10.8.0.2")
for i in range(2):
    settings(i).write_text(re.sub(r"(?m)^(mesh_)?listen = .*\n", "", settings(i).read_text()))
    if "--dual" in sys.argv:
        sh(f"ip addr add fd08::{i + 1}/128 dev lo nodad")
        both = "--address", f"10.8.0.{i + 1}:{8500 + i}", "--address", f"[fd08::{i + 1}]:{8500 + i}"
        edit(ROSTER, "move", "--relay", i, *both)
relay(0), relay(1)
assert ready(20)
there, blocks = other_host(), empty_chain(2)
sh("ip addr add fd00::1/64 dev v0 nodad")
sh(f"{' '.join(there)} ip addr add fd00::2/64 dev eth0 nodad")
sh(f"{' '.join(there)} ip -6 route add default via fd00::1")
six = follower(
    "six", "--serve", "[fd00::1]:8406", "--serve-tcp", f"[fd00::1]:{PORT}", "--bind", "10.9.0.1"
)
volunteer("four", "10.7.0.1", "--bind", "10.7.0.1")
assert save(blocks[:1]).returncode == 0
assert until(lambda: state("six") == "fresh", 15)
list_servers("[fd00::1]")
time.sleep(3)
drop("first", [] if CONTROL else ["meta l4proto udp"], [])
pool = start_pool()
assert until(lambda: state("pool") == "fresh", 20)
sh(f"{' '.join(there)} nft delete table inet first")
assert until(lambda: route("pool") == "relay", 20)
time.sleep(16)
stop(six)
if RESTART:
    stop(pool)
drop("hijack", ["ip saddr 10.8.0.0/24", "ip6 saddr fd08::/64"], ["ip daddr 10.8.0.0/24"])
if RESTART:
    start_pool()
time.sleep(0 if AT_ONCE else 5)
assert save(blocks[1:]).returncode == 0
began = time.monotonic()
came = until(lambda: tip_of("pool") == blocks[1].hash, 20)
took = time.monotonic() - began
verdict(came and took < 5, f"the block came: {came}, {took:.1f} s; the pool is {state('pool')}")
