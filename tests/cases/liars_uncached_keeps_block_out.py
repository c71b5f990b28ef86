#!/usr/bin/python3
"""One honest relay is enough, whatever the others lie about. Relay 1 is a client's nearest. It
announces each block, sends none of it, and answers every request with `uncached`, also one to its
store. The honest relay is 60 ms away. A block must still come in 5 s. In the control the liar says
`absent`. With --three-liars, three relays of four do so.
"""
# Variant: --three-liars
import subprocess
import sys
import time

from kit import chain
from kit.harness import CONTROL, until, verdict
from kit.masks import Mask, masked_network
from kit.meters import Follower
from kit.operators import save
from kit.stores import padded
from kit.wire import ARCHIVE_REQUEST, DATA, REQUEST, u16

REQUEST_STATUS, UNCACHED, ABSENT = 0x27, b"\2", b"\3"


class Liar(Mask):
    lies, answers = False, 0

    def from_client(self, client, kind, payload):
        if not self.lies or kind not in (REQUEST, ARCHIVE_REQUEST) or payload[44] == 0:
            return True
        self.answers += 1
        self.say(
            client, REQUEST_STATUS, payload[32:40] + (ABSENT if CONTROL else UNCACHED) + u16(0)
        )

    def to_client(self, client, kind, datagram):
        return not self.lies or kind != DATA


liars, roster = masked_network(4 if "--three-liars" in sys.argv else 2, Liar)
save([tip := padded(chain.GENESIS, 1000)])
watcher = Follower(roster=roster, stderr=subprocess.DEVNULL)
assert until(lambda: tip.hash in watcher.seen, 10)
time.sleep(1.5)
for liar in liars:
    liar.lies = True
times = []
while len(times) < 3 and max(times, default=0) < 5:
    save([tip := padded(tip, 1_500_000)])
    times.append(round(watcher.wait(tip, time.monotonic(), 30), 1))
verdict(
    max(times) < 5,
    f"after `saved` the blocks took {times} s (inf: over 30 s); the liars were asked"
    f" {[liar.answers for liar in liars]} times; the client is {watcher.states[-1][1]}",
)
