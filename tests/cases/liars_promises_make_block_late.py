#!/usr/bin/python3
"""One honest relay is enough, whatever the others lie about. Seven relays announce each block, send
none of it, and answer every request with "queued for 700 ms". The honest relay is 60 ms away. A
block must still come in 5 s. In the control the liars say `absent`.
"""
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, known_bug, until, verdict
from kit.masks import Mask, masked_network
from kit.meters import Follower
from kit.operators import save
from kit.stores import padded
from kit.wire import ARCHIVE_REQUEST, DATA, REQUEST, u16

known_bug("deadline-5510")
REQUEST_STATUS, QUEUED, ABSENT = 0x27, b"\0", b"\3"


class Liar(Mask):
    lies, answers = False, 0

    def from_client(self, client, kind, payload):
        if not self.lies or kind not in (REQUEST, ARCHIVE_REQUEST) or payload[44] == 0:
            return True
        self.answers += 1
        self.say(
            client, REQUEST_STATUS, payload[32:40] + (ABSENT if CONTROL else QUEUED) + u16(700)
        )

    def to_client(self, client, kind, datagram):
        return not self.lies or kind != DATA


liars, roster = masked_network(8, Liar)
save([tip := padded(chain.GENESIS, 1000)])
watcher = Follower(roster=roster, stderr=subprocess.DEVNULL)
assert until(lambda: tip.hash in watcher.seen, 10)
time.sleep(1.5)
for liar in liars:
    liar.lies = True
times = []
while len(times) < 3 and max(times, default=0) < 5:
    save([tip := padded(tip, 1_500_000)])
    times.append(round(watcher.wait(tip, time.monotonic(), 60), 1))
verdict(
    max(times) < 5,
    f"after `saved` the blocks took {times} s (inf: over 60 s); the liars were asked"
    f" {[liar.answers for liar in liars]} times; the client is {watcher.states[-1][1]}",
    bounded=max(times) < 60,
)
