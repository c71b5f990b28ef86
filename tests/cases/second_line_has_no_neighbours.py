#!/usr/bin/python3
"""A node with two --bind addresses must get each block while either line has a chain.

Its first line fails, and its second is cut off from the relays but still reaches the volunteer
that it names. With --tcp neither line has UDP, so the first line's failure is the only fault.
With --control the two --bind flags change places.
"""
# Variant: --tcp
import sys
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import CONTROL, sh, state, until, verdict
from kit.neighbours import RELAYS, cut, relays, tip_of
from kit.tcp import PORT, follower, volunteer

FAILING, WORKING, SERVER = "127.0.2.1", "127.0.3.1", "127.0.4.1"
BY_TCP = "--tcp" in sys.argv

relays()
volunteer("server", SERVER)
blocks = empty_chain(2)
if BY_TCP:
    for line in FAILING, WORKING:
        cut(line, RELAYS)
first, second = (WORKING, FAILING) if CONTROL else (FAILING, WORKING)
named = f"tcp://{SERVER}:{PORT}" if BY_TCP else f"{SERVER}:8405"
follower("client", "--bind", first, "--bind", second, "--neighbour", named)
assert save(blocks[:1]).returncode == 0
assert until(lambda: (tip_of("client"), state("client")) == (blocks[0].hash, "fresh"), 15)
time.sleep(3)

sh(f"nft 'add rule ip t in ip saddr {FAILING} drop; add rule ip t in ip daddr {FAILING} drop'")
cut(WORKING, RELAYS)
time.sleep(5)
assert save(blocks[1:]).returncode == 0
came = until(lambda: tip_of("client") == blocks[1].hash, 10)
verdict(came, f"the block came: {came}; the node is {state('client')}")
