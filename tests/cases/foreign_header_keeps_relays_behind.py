#!/usr/bin/python3
"""One lying relay cannot keep the others' clients `stale` for nothing (P8).

It shows a recent header of a chain that is 256 times as hard, which anyone can copy. The client
must be `fresh` after two more blocks. --control: the header is as hard as this chain's.
"""
import time

from kit import chain
from kit.false_tips import EASIEST, header_on, holdings_of
from kit.followers import Run
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.mesh_peer import Peer
from kit.operators import headline, save, stop

FOREIGN = header_on("11" * 32, int(time.time()) + 600, bits=EASIEST if CONTROL else 0x1F7FFFFF)


class Liar(Peer):
    def holdings(self, _):
        return holdings_of(FOREIGN, 10**6, 2**100)


init(3)
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(blocks := chain.empty_chain(3))
client = Run()
assert until(lambda: client.at(blocks[-1]), 15)
stop(relays[2])
Liar(2, (0, 1))
time.sleep(8)
for _ in range(2):
    blocks.append(chain.restamp(chain.mine(blocks[-1]), int(time.time()) + len(blocks), EASIEST))
    save(blocks[-1:])
time.sleep(8)
verdict(until(lambda: client.at(blocks[-1]), 10), f"the client is {client.state()}; {headline(0)}")
