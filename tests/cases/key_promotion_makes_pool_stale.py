#!/usr/bin/python3
"""In a key change "nothing stops". All three relays change their keys by the manual, with one
edition for each step. A pool that has had step 2 for 20 s must stay `fresh` at step 3.

With --control the client is a node.
"""
import time

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, until, verdict
from kit.operators import edit, home, keygen, network, publish, reload, save, set_keys

network(3, signed=True)
for i in range(3):
    relay(i)
assert ready(20, 3)
client = Run(*([] if CONTROL else ["--key", DIR / "net/pool.key"]))
save(blocks := chain.empty_chain(1))
assert until(lambda: client.at(blocks[0]), 10)
for i in range(3):
    edit(ROSTER, "next-key", "--relay", i, "--key", keygen(home(i) / "new.key"))
    set_keys(i, "relay.key", "new.key")
    reload(i)
publish(0, range(3))
time.sleep(20)
for i in range(3):
    edit(ROSTER, "promote", "--relay", i)
publish(0, range(3))
time.sleep(15)
states = [(line["state"], line.get("reason")) for line in client.of("status")]
verdict(len(states) == 1, f"the client said {states}")
