#!/usr/bin/python3
"""A line that loses a fifth of its packets counts as a path. So a client that has only TCP over it
must get 1 MB within 5 s. With --milder it loses an eighth, and with --control none.
"""
# Variant: --milder
import sys

from kit import chain
from kit.bridges import save
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, known_bug, other_host, sh, state, until, verdict
from kit.neighbours import tip_of
from kit.tcp import PORT, block_udp, follower, lose, volunteer

MILDER = "--milder" in sys.argv
if not MILDER:
    known_bug("deadline-221")
relays_for_other_hosts()
there = other_host()
volunteer("server", "10.7.0.1")
block_udp("10.9.0.0/16")
sh("ip link set dev v0 gso_max_segs 1")
follower("client", "--neighbour", f"tcp://10.7.0.1:{PORT}", before=there)
assert until(lambda: state("client") == "fresh", 20)
for host, device in (there, "eth0"), ((), "v0"):
    lose(host, device, 0 if CONTROL else 1 / 8 if MILDER else 1 / 5)
for block in padded_chain(5, 990_000, chain.GENESIS):
    assert save([block]).returncode == 0
    if not until(lambda: tip_of("client") == block.hash, 5):
        came = until(lambda: tip_of("client") == block.hash, 25)
        verdict(False, f"the client lacks {block} 5 s after it was saved", bounded=came)
verdict(True, "five blocks came in time")
