#!/usr/bin/python3
"""A block reaches every client in 5 s, also while a relay that has lost its disk fetches the chain
from its peers. All ports have 100 Mbit/s, the chain has 200 blocks of 1.5 MB, and a new one takes
the port 1.5 s for its twelve clients, of which one is a pool. In the control the relay keeps its
disk. There are two relays, or three with --three.
"""
import shutil
import subprocess
import sys
import time

from kit import chain
from kit.harness import CONTROL, init, known_bug, ready, relay, until, verdict
from kit.meters import Follower, like_tessera
from kit.operators import add_setting, headline, height, save, send, stop
from kit.sessions import pool_key
from kit.stores import data, padded

COUNT = 3 if "--three" in sys.argv else 2
LAST = COUNT - 1

known_bug("deadline-5511")
init(COUNT)
like_tessera()
relays = [relay(i) for i in range(COUNT)]
assert ready(20, COUNT)
blocks = chain.run_of(100 * COUNT, chain.GENESIS, lambda last: padded(last, 1_500_000))
save(blocks, timeout=60)
assert until(lambda: all(height(i) == len(blocks) for i in range(COUNT)), 20)
for i in range(COUNT):
    stop(relays[i])
    add_setting(i, "uplink_mbit = 100")
    relays[i] = relay(i)
assert ready(20, COUNT)
clients = [Follower(stderr=subprocess.DEVNULL) for _ in range(11)]
clients.append(Follower("--key", pool_key(0), stderr=subprocess.DEVNULL))
assert until(lambda: all(blocks[-1].hash in each.seen for each in clients), 20)
stop(relays[LAST])
if not CONTROL:
    shutil.rmtree(data(LAST))
relay(LAST)
time.sleep(3)
tip, since = padded(blocks[-1], 1_500_000), time.monotonic()
send([tip], "--relay", 0, timeout=1)
assert until(lambda: height(0) == tip.height, 2)
until(lambda: all(tip.hash in each.seen for each in clients), 90)
times = [round(each.wait(tip, since, 0), 1) for each in clients]
verdict(
    max(times) < 5,
    f"the nodes had the block after {sorted(times[:-1])} s (inf: over 90 s), and the pool after"
    f" {times[-1]} s; {headline(LAST)}",
    bounded=max(times) < 90,
)
