#!/usr/bin/python3
"""A submitter gets 1.5 MB to a relay in 2 s plus its uplink's time (P1).

The round trip is 0.6 s, and the uplink has 20 Mbit/s and a queue of 100 ms, with no loss. With
--control the queue holds the whole block.
"""
import json
import re
import time

from kit.bridges import save
from kit.delay import delay
from kit.followers import padded_chain
from kit.harness import CONTROL, init, known_bug, move_relays_to, ready, relay, settings, sh
from kit.harness import verdict
from kit.meters import like_tessera
from kit.operators import home

known_bug("deadline-202")
init(3)
like_tessera()
move_relays_to(*(f"10.8.0.{i + 1}" for i in range(3)))
sh("ip route add local 10.16.0.0/16 dev lo")
delay([f"{side} 10.16.0.0/16 ipproto udp" for side in ("to", "from")], 0.3)
for i in range(3):
    text = re.sub(r"(?m)^(mesh_)?listen = .*\n", "", settings(i).read_text())
    settings(i).write_text(f'{text}\n[lab]\ntrace = "trace"\n')
    relay(i)
assert ready(20, 3)
sh(f"tc qdisc add dev far root tbf rate 20mbit burst 3kb latency {1000 if CONTROL else 100}ms")
took = []
for block in padded_chain(5, 1_500_000):
    began = time.time()  # as in the trace
    save([block], "--bind", f"10.16.0.{block.height}")
    lines = [line for i in range(3) for line in (home(i) / "trace").read_text().split("\n")[:-1]]
    given = [e["wall_us"] / 1e6 for e in map(json.loads, lines) if e["block"] == block.hash]
    took.append(round(min(given, default=float("inf")) - began, 1))
    time.sleep(1)
verdict(max(took) <= 2.7, f"at a relay after {took} s, where P1 allows 2.7", bounded=max(took) <= 6)
