#!/usr/bin/python3
"""A relay that restarts with all blocks must advertise within 3 s, and one honest relay is enough
whatever the others lie about. Relay 2 claims far more work than exists, and once a second names
another child of the genesis block as its tip. The two honest relays are restarted in turn, and a
new block must then reach a client in 5 s. In the control the liar keeps to one such header.
"""
import subprocess
import time

from kit import chain
from kit.false_tips import header_on, holdings_of
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.mesh_peer import Peer
from kit.meters import Follower
from kit.operators import headline, is_ready, save, stop
from kit.sessions import time_to_get_out

CLAIM = 2**100


class Liar(Peer):
    def holdings(self, _):
        header = header_on(chain.GENESIS.hash, chain.START, 0 if CONTROL else int(time.monotonic()))
        return holdings_of(header, 10**6, CLAIM)

    def testimony(self):
        return bytes(32) + CLAIM.to_bytes(32, "little")


init(3)
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
blocks = chain.empty_chain(151)
save(blocks[:-1])
watcher = Follower(stderr=subprocess.DEVNULL)
stop(relays[2])
Liar(2, (0, 1))
for i in 0, 1:
    stop(relays[i])
    relay(i)
    until(lambda: is_ready(i), 15)
took = time_to_get_out(watcher, blocks[-1], limit=20)
verdict(took < 5, f"the block took {took} s (inf: over 20 s); {headline(0)}; {headline(1)}")
