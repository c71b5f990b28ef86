#!/usr/bin/python3
"""With several hidden addresses, the next is used only when the exposed one fails too. The public
address is hijacked, and two hidden lines work, each with an uplink of 1.5 Mbit/s. A block of 1 MB
must get out by one of them, and leave the other hidden.

--thin: nobody is hijacked, and the public uplink has 1 Mbit/s. Both must stay hidden.
--control: the block has 0.5 MB.
"""
# Variant: --thin
import sys
import time

from kit.bridges import relay_height
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, output, until, verdict
from kit.hidden import PoolsHost, exposed

THIN = "--thin" in sys.argv

relays_for_other_hosts()
host = PoolsHost(1 if THIN else 100, 1.5, 1.5)
host.bridge("--bind", "10.9.0.2", "--hidden-bind", "10.9.1.2", "--hidden-bind", "10.9.2.2")
if not THIN:
    host.cut(0)
    assert until(lambda: "route: hidden" in output("bridge"), 20)
host.submit(padded_chain(1, 495_000 if CONTROL else 990_000)[0])
assert until(lambda: relay_height(0) == 1, 30)
time.sleep(2)
verdict(len(exposed()) == (0 if THIN else 1), f"the block is out; exposed: {exposed()}")
