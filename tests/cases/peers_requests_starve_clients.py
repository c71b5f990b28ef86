#!/usr/bin/python3
"""One honest relay is enough, whatever the others lie about. Relay 2 keeps asking its two honest
peers for a block that it has, with 300 small requests a second to each. Their ports have
200 Mbit/s. A block of 1.5 MB must still reach a client in 5 s. In the control it asks as often for
one datagram.
"""
import os
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, init, known_bug, ready, relay, until, verdict
from kit.mesh_peer import Peer
from kit.meters import Follower, like_tessera
from kit.operators import add_setting, headline, stop
from kit.sessions import time_to_get_out
from kit.stores import padded
from kit.wire import ARCHIVE_REQUEST, thread, u16, u32

known_bug("deadline-5511")
init(3)
like_tessera()
for i in range(3):
    add_setting(i, "uplink_mbit = 200")
relays = [relay(i) for i in range(3)]
assert ready(20, relays=3)
watcher = Follower(stderr=subprocess.DEVNULL)
first = tip = padded(chain.GENESIS, 1_500_000)
assert time_to_get_out(watcher, tip) < 5
stop(relays[2])
liar = Peer(2, (0, 1))
time.sleep(1)


def ask():
    wanted = b"\1" + u32(0) + u32(1000 if CONTROL else 240_000)
    while asks and not time.sleep(0.01):
        for to in (0, 1) * 3:
            request = bytes.fromhex(first.hash)[::-1] + os.urandom(8) + b"\0\0" + u16(2000)
            liar.send(to, ARCHIVE_REQUEST, request + wanted)


asks = True
thread(ask)
time.sleep(3)
times = []
while len(times) < 3 and max(times, default=0) < 5:
    times.append(time_to_get_out(watcher, tip := padded(tip, 1_500_000), limit=25))
asks = False
verdict(
    max(times) < 5,
    f"the blocks took {times} s (inf: over 25 s); the client is {watcher.states[-1][1]};"
    f" {headline(0)}; {headline(1)}",
    bounded=until(lambda: tip.hash in watcher.seen, 30),
)
