#!/usr/bin/python3
"""A pool that lacks nothing must be `fresh` within 6 s of having a path (K4; hidden-5).

Its hidden address has a line of 10 Mbit/s. It was stopped for 100 blocks of 900 kB, gets them
all by the public address, and is `fresh`. Then the public address is cut off. --control has 2
blocks.
"""
import time

from kit import chain
from kit.harness import CONTROL, DIR, events, sh, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, hashes, padded, relays, stop, tip_of
from kit.wire import follow

PUBLIC, HIDDEN, MISSED = "127.0.2.1", "127.0.3.1", 2 if CONTROL else 100
relays()
made = [chain.GENESIS]
for _ in range(5 + MISSED + 4):
    made.append(padded(made[-1], 900_000))
submit_all(made[1:6])
sh(
    "ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb default 1; tc class add dev"
    " lo parent 1: classid 1:1 htb rate 20gbit quantum 60000; tc class add dev lo parent 1:"
    " classid 1:2 htb rate 1gbit quantum 60000; tc qdisc add dev lo parent 1:2 tbf rate 10mbit"
    " burst 16kb latency 50ms; tc filter add dev lo parent 1: protocol ip u32 match ip dst"
    f" {HIDDEN} flowid 1:2"
)
flags = (
    "--key",
    DIR / "net/pool.key",
    "--state",
    DIR / "state",
    "--bind",
    PUBLIC,
    "--hidden-bind",
    HIDDEN,
    "--block-events",
)
first = follow("first", *flags)
assert until(lambda: state("first") == "fresh", 10)
time.sleep(7)
stop(first)
submit_all(made[6:-4])
follow("pool", *flags)
assert until(lambda: len(hashes("pool", "block")) >= MISSED and state("pool") == "fresh", 40)
time.sleep(8)
cut(PUBLIC, RELAYS)
said = []
for block in made[-4:]:
    time.sleep(5)
    submit_all([block])
    assert until(lambda: tip_of("pool") == block.hash, 5)
    time.sleep(1)
    said.append(state("pool"))
lacks = {b.hash for b in made[6:]} - set(hashes("pool", "block"))
verdict(
    said[1:] == ["fresh"] * 3,
    (
        f"it got each new tip in time, lacks {len(lacks)} blocks, and said {said}, with reason"
        f" {events('pool', 'status')[-1].get('reason')}"
    ),
)
