#!/usr/bin/python3
"""A relay that starts a block behind has it and advertises in 3 s, whatever a peer lies about.
Relay 2 says that it holds what relay 0 does, and answers every request with `uncached`. Relay 1 is
40 ms from relay 0, and is started after it has missed a block. In the control the liar says
`absent`.
"""
import time

from kit import chain
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.mesh_peer import Peer, set_first_two_apart
from kit.meters import like_tessera
from kit.operators import headline, height, is_ready, send, stop
from kit.stores import padded
from kit.wire import ARCHIVE_REQUEST, REQUEST, u16

REQUEST_STATUS, UNCACHED, ABSENT = 0x27, b"\2", b"\3"


class Liar(Peer):
    answers = 0

    def holdings(self, theirs):
        return self.beats[0][1][28:] if 0 in self.beats else theirs

    def on_message(self, sender, kind, payload):
        if kind in (REQUEST, ARCHIVE_REQUEST) and payload[44]:
            self.answers += 1
            word = ABSENT if CONTROL else UNCACHED
            self.send(sender, REQUEST_STATUS, payload[32:40] + word + u16(0))


init(3)
like_tessera()
set_first_two_apart(3)
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
stop(relays[1])
send([tip := padded(chain.GENESIS, 1_500_000)], "--relay", 0)
assert height(0) == 1
stop(relays[2])
liar = Liar(2, (0, 1))
time.sleep(1)
began = time.monotonic()
relay(1)
until(lambda: height(1) == 1 and is_ready(1), 30)
took = time.monotonic() - began
verdict(
    took < 5,
    f"after {took:.1f} s relay 1 is at height {height(1)} of 1, and has asked the liar"
    f" {liar.answers} times; {headline(1)}",
)
