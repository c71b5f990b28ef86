#!/usr/bin/python3
"""`report` and `block` know each new block that the relays take.

Relay 2's validator has laxer rules, and is 300 blocks along a branch that relays 0 and 1 reject.
Those two start again, and then take 20 new blocks. --control: the branch has 90 blocks.
"""
import signal
import time

from kit.bridges import node, relay_height, stop, validate_by
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, init, ready, relay, verdict
from kit.operators import command, save, send, headline

init(3)
for i in range(3):
    node(9010 + i, prelude="bcoin.consensus.getReward = () => 1e12;\n" * (i == 2))
    validate_by(i, 9010 + i)
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(main := empty_chain(8))
bad = mine(main[-1], extra_reward=5, tag=3)
branch = [bad, *empty_chain(89 if CONTROL else 299, bad)]
for i in range(2):
    stop(relays[i], signal.SIGTERM)
while (at := relay_height(2) - 8) < len(branch):
    send(branch[at:], "--relay", 2, timeout=3)
for i in range(2):
    relay(i)
assert ready(40, 2), headline(0)
time.sleep(3)  # Their news go round.
save(new := empty_chain(20, main[-1]))
time.sleep(8)
known = sum(command(0, "block", each.hash).returncode == 0 for each in new)
verdict(known == 20, f"relay 0 has {known} of 20 new blocks in its log; {headline(0)}")
