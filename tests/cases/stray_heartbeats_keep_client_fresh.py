#!/usr/bin/python3
"""P8: a client is not `fresh` 8 s after the last relay in its reach lost touch with half the
roster.

Of three relays it reaches only relay 0, which gets 3% of relay 2's datagrams and 20% of relay 1's.
--control: none of either.
"""
import time

from kit import chain
from kit.bridges import cut, ports, save
from kit.followers import Run
from kit.harness import CONTROL, known_bug, sh, until, verdict
from kit.neighbours import relays

relays(3)
assert save(first := chain.empty_chain(1)).returncode == 0
cut(*ports("addresses")[1:])
client = Run("--relays-only")
assert until(lambda: client.at(first[0]), 15)
mesh = ports("mesh_addresses")
for peer, loss in (2, 97), (1, 80):
    some = "" if CONTROL else f"numgen random mod 100 < {loss}"
    sh(f"nft 'add rule inet cut in udp sport {mesh[peer]} udp dport {mesh[0]} {some} drop'")
time.sleep(9)
seconds = sum(time.sleep(0.1) or 0.1 * (client.state() == "fresh") for _ in range(500))
known_bug("relay-413")
verdict(not seconds, f"from 9 to 59 s after the loss began it was fresh for {seconds:.1f} s")
