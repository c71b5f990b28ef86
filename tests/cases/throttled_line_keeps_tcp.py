#!/usr/bin/python3
"""A node with two lines must get each block in 5 s while either line is sound.

It has no relay, and names a volunteer's TCP port. Its first line is throttled to 400 kbit/s. With
--control it names the volunteer's UDP port.
"""
import time

from kit.bridges import save
from kit.followers import padded_chain
from kit.harness import CONTROL, sh, state, until, verdict
from kit.neighbours import RELAYS, cut, relays, tip_of
from kit.tcp import PORT, follower, volunteer

FIRST, SECOND, SERVER = "127.0.2.1", "127.0.3.1", "127.0.4.1"

sh("ip link set lo mtu 1500 gso_max_segs 1")
relays()
volunteer("server", SERVER)
blocks = padded_chain(2, 900_000)
for line in FIRST, SECOND:
    cut(line, RELAYS)
named = f"{SERVER}:8405" if CONTROL else f"tcp://{SERVER}:{PORT}"
follower("client", "--bind", FIRST, "--bind", SECOND, "--neighbour", named)
assert save(blocks[:1]).returncode == 0
assert until(lambda: (tip_of("client"), state("client")) == (blocks[0].hash, "fresh"), 15)
time.sleep(3)
sh(
    "tc qdisc add dev lo root handle 1: htb &&"
    " tc class add dev lo parent 1: classid 1:1 htb rate 400kbit &&"
    " tc qdisc add dev lo parent 1:1 bfifo limit 15000 &&"
    f" tc filter add dev lo parent 1: protocol ip u32 match ip dst {FIRST} flowid 1:1"
)
assert save(blocks[1:]).returncode == 0
saved = time.monotonic()
until(lambda: tip_of("client") == blocks[1].hash, 6)
took = time.monotonic() - saved
verdict(took < 5, f"the block took {took:.1f} s")
