#!/usr/bin/python3
"""A pool that once used a listed server must still find neighbours for a later hijack.

The relays and a volunteer have IPv4. The pool has both families and no --bind. Its UDP is down for
its first seconds, so it uses the listed IPv6 server. UDP returns, and that server goes away. Later
the pool is cut off from the relays, but not from the volunteer. With --control UDP works at first.
"""
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, DIR, other_host, sh, state, until, verdict
from kit.neighbours import stop, tip_of
from kit.tcp import PORT, block_udp, follower, list_servers, open_udp, route, volunteer

relays_for_other_hosts()
there, blocks = other_host(), empty_chain(2)
sh("ip addr add fd00::1/64 dev v0 nodad")
sh(f"{' '.join(there)} ip addr add fd00::2/64 dev eth0 nodad")
six = follower(
    "six", "--serve", "[fd00::1]:8406", "--serve-tcp", f"[fd00::1]:{PORT}", "--bind", "10.9.0.1"
)
volunteer("four", "10.7.0.1", "--bind", "10.7.0.1")
assert save(blocks[:1]).returncode == 0
assert until(lambda: state("six") == "fresh", 15)
list_servers("[fd00::1]")
time.sleep(3)
block_udp("10.9.0.99" if CONTROL else "10.9.0.2")
follower("pool", "--key", DIR / "net/pool.key", before=there)
assert until(lambda: state("pool") == "fresh", 20)
open_udp()
assert until(lambda: route("pool") == "relay", 20)
time.sleep(16)
stop(six)
sh("nft add rule ip t in ip saddr 10.9.0.2 ip daddr 10.8.0.0/24 drop")
sh(
    f"{' '.join(there)} nft 'add table ip c; add chain ip c in {{ type filter hook input"
    " priority 0; }; add rule ip c in ip saddr 10.8.0.0/24 drop'"
)
time.sleep(5)
assert save(blocks[1:]).returncode == 0
came = until(lambda: tip_of("pool") == blocks[1].hash, 20)
verdict(came, f"the block came: {came}; the pool is {state('pool')}")
