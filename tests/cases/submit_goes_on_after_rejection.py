#!/usr/bin/python3
"""`submit BAD GOOD` stops at the rejected block, and does not send the next.

One of three relays is down, so the rejection is final only after 2 s. --control has all running.
"""
from kit import chain
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.operators import height, said, save, send, stop

init(3)
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
made = chain.empty_chain(3)
save(made)
if not CONTROL:
    stop(relays[2])
for tag in range(3):
    done = send([chain.mine(made[-1], tag=tag, extra_reward=1), chain.mine(made[-1])])
    assert done.returncode == 1, said(done)
    if "0 of them" not in done.stderr or until(lambda: height(0) > 3, 0.5):
        verdict(False, f"relay 0 is at height {height(0)}; {said(done)}")
verdict(True, said(done))
