#!/usr/bin/python3
"""A block leaves from a hidden address only when it cannot get out by the public one. Nobody is
hijacked, but the pool's host has no network at all for 12 s, and finds a block of 1 MB meanwhile.
Both lines come back together. The public one has 4 Mbit/s, so the other must stay hidden.

--pause: instead, the bridge stands still for 8 s during the upload.
--control: the block is found after the outage.
"""
# Variant: --pause
import signal
import sys
import time

from kit.bridges import relay_height
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, until, verdict
from kit.hidden import PoolsHost, exposed

relays_for_other_hosts()
host = PoolsHost(4, 2)
bridge = host.bridge("--bind", "10.9.0.2", "--hidden-bind", "10.9.1.2")
(block,) = padded_chain(1, 990_000)
if "--pause" in sys.argv:
    before = host.sent(0)
    host.submit(block)
    assert until(lambda: host.sent(0) > before + 250_000, 10)
    bridge.send_signal(signal.SIGSTOP)
    time.sleep(8)
    bridge.send_signal(signal.SIGCONT)
else:
    host.cut(0, 1)
    time.sleep(2)
    if not CONTROL:
        host.submit(block)
    time.sleep(10)
    host.heal()
    if CONTROL:
        time.sleep(2)
        host.submit(block)
assert until(lambda: relay_height(0) == 1, 30)
time.sleep(2)
verdict(not exposed(), f"the block is out; exposed: {exposed()}")
