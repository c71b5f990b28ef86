#!/usr/bin/python3
"""One honest relay is enough, whatever the others send. Relay 2 asks each honest relay, twice a
second, to pass a message on to relay 3, which is down. The message fills the datagram. No honest
slow path may end, and a block must reach a client in 5 s. In the control the message is one byte
shorter.
"""
import os
import re
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, init, output, ready, relay, verdict
from kit.mesh_peer import Peer
from kit.meters import Follower
from kit.operators import save, stop
from kit.sessions import time_to_get_out
from kit.wire import thread

DETOUR, MOST_BYTES = 0x46, 1200

init(4)
relays = [relay(i) for i in range(4)]
assert ready(relays=4)
first, second = chain.empty_chain(2)
save([first])
watcher = Follower(stderr=subprocess.DEVNULL)
for process in relays[2:]:
    stop(process)
liar = Peer(2, (0, 1))
time.sleep(3)


def ask_for_detours():
    while True:
        for to in 0, 1:
            liar.send(to, DETOUR, b"\3" + os.urandom(MOST_BYTES - 1 - CONTROL))
        time.sleep(0.5)


thread(ask_for_detours)
time.sleep(3)
took = time_to_get_out(watcher, second, limit=20)
ends = [re.findall(r"tessera-slow ended[^;]*", output(f"relay-{i}")) for i in (0, 1)]
verdict(
    took < 5 and not any(ends),
    f"the block took {took} s (inf: over 20 s); the slow paths ended {[len(each) for each in ends]}"
    f" times {set(ends[0] + ends[1]) or ''}",
)
