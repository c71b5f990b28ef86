#!/usr/bin/python3
"""A submitter with a path to one honest relay is told `saved` once two relays hold its block. Relay
2 answers each of relay 0's questions for a receipt with two unsigned ones, before the honest relay
1, which is 40 ms away. In the control it says nothing.
"""
import time

from kit import chain
from kit.harness import CONTROL, init, ready, relay, verdict
from kit.mesh_peer import Peer, set_first_two_apart
from kit.operators import height, said, send, stop
from kit.stores import padded
from kit.wire import RECEIPT, roster_with

ASK_RECEIPT = 0x43


class Liar(Peer):
    def on_message(self, sender, kind, payload):
        if kind == ASK_RECEIPT and not CONTROL:
            for _ in range(2):
                self.send(sender, RECEIPT, b"\1" + payload + bytes(64))


init(3)
set_first_two_apart(3)
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
stop(relays[2])
Liar(2, (0, 1))
time.sleep(1)
only_first = roster_with("one.toml", {i: ("127.99.0.1", 1000 + i) for i in (1, 2)})
result = send([padded(chain.GENESIS, 1000)], roster=only_first, timeout=15)
verdict(
    result.returncode == 0, f"relays 0 and 1 are at {height(0)} and {height(1)}; {said(result)}"
)
