#!/usr/bin/python3
"""A TCP client on 3.5 Mbit/s has each block of 1.5 MB in 5 s (P2).

Its line had 100 Mbit/s for the first block. Each block is saved 3 s after the client had the last.
With --control the line has 3.5 Mbit/s from the start.
"""
import time

from kit.bridges import save
from kit.followers import padded_chain
from kit.harness import CONTROL, init, ready, relay, sh, until, verdict
from kit.meters import like_tessera
from kit.neighbours import RELAYS, cut, tip_of
from kit.tcp import PORT, follower, volunteer

LINE, SERVER = "127.0.2.1", "127.0.4.1"


def rate(kbit):
    sh(f"tc class replace dev lo parent 1: classid 1:1 htb rate {kbit}kbit quantum 1500")


sh("ip link set lo mtu 1500 gso_max_segs 1 && tc qdisc add dev lo root handle 1: htb")
init()
like_tessera()
relay(0)
relay(1)
assert ready(20)
volunteer("server", SERVER)
cut(LINE, RELAYS)
rate(3500 if CONTROL else 100_000)
sh("tc qdisc add dev lo parent 1:1 bfifo limit 50000")
sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {LINE} flowid 1:1")
follower("client", "--bind", LINE, "--neighbour", f"tcp://{SERVER}:{PORT}")
took = []
for block in padded_chain(7, 1_500_000):
    assert save([block]).returncode == 0
    saved = time.monotonic()
    until(lambda: tip_of("client") == block.hash, 6)
    took.append(round(time.monotonic() - saved, 1))
    if took[-1] >= 5:
        break
    rate(3500)
    time.sleep(3)
verdict(max(took) < 5, f"seconds: {took}")
