#!/usr/bin/python3
"""A client is not `fresh` without a block that a barely heard relay holds, whatever a liar claims.

Of five relays, relay 1 gets out only every fifth heartbeat, and none to relay 0, which is the
client's. Relay 2 is as faint, and claims far more work. Relay 1 then has a new block, of which
relays 3 and 4 must tell relay 0. --control: relay 2 claims nothing.
"""
import collections
import time

from kit import chain
from kit.false_tips import holdings_of
from kit.followers import Run
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.mesh_peer import HEARTBEAT, Peer
from kit.operators import headline, save, stop
from kit.wire import roster_with


class Faint(Peer):
    claim = None

    def __init__(self, own, others):
        self.sent = collections.Counter()
        super().__init__(own, others)

    def holdings(self, theirs):
        return self.claim or theirs

    def send(self, to, kind, payload):
        self.sent[to] += 1
        if kind == HEARTBEAT and self.sent[to] % 5 == 0:
            super().send(to, kind, payload)


init(5)
relays = [relay(i) for i in range(5)]
assert ready(20, 5)
blocks = chain.empty_chain(4)
save(blocks[:3])
for i in 1, 2:
    stop(relays[i])
holder, liar = Faint(1, (3, 4)), Faint(2, (0, 3, 4))
if not CONTROL:
    liar.claim = holdings_of(blocks[0].raw[:80], 10**6, 2**100)
client = Run(roster=roster_with("own.toml", {i: ("127.99.0.1", 1000 + i) for i in range(1, 5)}))
time.sleep(5)
assert until(lambda: client.at(blocks[2]), 15)
holder.claim = holdings_of(blocks[3].raw[:80], 4, 10)
knows = until(lambda: client.state() == "stale", 20)
verdict(knows and "behind" in headline(0), f"the client is {client.state()}; {headline(0)}")
