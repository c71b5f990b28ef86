#!/usr/bin/python3
"""A new client gets the tip from a server that has no certificate, as one of release 0.2.0 (P2).

The server starts on a long chain, so it keeps only the newest headers. Questions for its
certificate are dropped, as that release drops them. --control lets them through.
"""
from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import CONTROL, known_bug, sh, state, until, verdict
from kit.neighbours import RELAYS, cut, relays, tip_of
from kit.wire import follow

ASK_CHECKPOINT = 0x60

known_bug("neighbour-14")
relays()
best = empty_chain(1000)
assert save(best).returncode == 0
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: tip_of("server") == best[-1].hash, 30)
cut("127.0.2.1", RELAYS)
if not CONTROL:
    sh(f"nft add rule ip t in udp dport 8405 @th,72,8 {ASK_CHECKPOINT} drop")
follow("client", "--bind", "127.0.2.1", "--neighbour", "127.0.1.1:8405")
good = until(lambda: tip_of("client") == best[-1].hash, 15)
verdict(good, f"its tip is {tip_of('client')}, and it is {state('client')}")
