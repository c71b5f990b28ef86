#!/usr/bin/python3
"""A client whose UDP carries no blocks must get them from a TCP server that its roster lists.

Its line drops UDP packets of over 1,200 bytes, so polls are answered and no block comes. With
--budget its line is sound, but its only UDP way is a volunteer that has sent it its share of the
day's blocks. With --control the line drops all UDP, which is the worse fault.
"""
# Variant: --budget
import sys
import time

from kit.bridges import save
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, events, other_host, sh, state, until, verdict
from kit.neighbours import tip_of
from kit.tcp import block_udp, follower, list_servers, route, volunteer

BUDGET = "--budget" in sys.argv

relays_for_other_hosts()
volunteer("listed", "10.7.0.1")
list_servers("10.7.0.1")
there, (*earlier, last) = other_host(), padded_chain(9, 500_000)
named = ()
if BUDGET:
    volunteer("frugal", "10.6.0.1", "--serve-gb-per-day", 0.004)
    sh("nft add rule ip t in ip saddr 10.9.0.2 ip daddr != 10.6.0.1 meta l4proto udp drop")
    named = "--neighbour", "10.6.0.1:8405"
assert save(earlier[:1]).returncode == 0
follower("client", *named, before=there)
assert until(lambda: (tip_of("client"), state("client")) == (earlier[0].hash, "fresh"), 15)

if CONTROL:
    block_udp("10.9.0.2")
elif not BUDGET:
    sh(
        f"{' '.join(there)} nft 'add table ip small; add chain ip small in {{ type filter hook"
        " input priority 0; }; add rule ip small in meta l4proto udp meta length > 1200 drop'"
    )
for block in earlier[1:]:
    assert save([block]).returncode == 0
    time.sleep(2)
assert save([last]).returncode == 0
came = until(lambda: (tip_of("client"), state("client")) == (last.hash, "fresh"), 15)
verdict(
    came,
    f"the client is at height {events('client', 'tip')[-1]['height']} of {last.height},"
    f" {state('client')}, with route {route('client')}",
)
