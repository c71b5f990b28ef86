#!/usr/bin/python3
"""A bridge fetches no old blocks unasked, so with the tip and a chain at its hidden address it must
be `fresh` in 8 s.

It was stopped for 150 blocks, and starts again in a hijack: only the hidden address has a way,
through a neighbour. With --control that way is the public address's.
"""
import re
import time

from kit import chain
from kit.harness import CONTROL, output, state, until, verdict
from kit.hidden import hiding_bridge
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays, stop, tip_of
from kit.wire import follow

relays()
old = chain.empty_chain(155)
submit_all(old[:5])
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 8)
time.sleep(2)


first = hiding_bridge("first")
assert until(lambda: "fresh" in output("first"), 10)
time.sleep(6)
stop(first)
submit_all(old[5:])
assert until(lambda: tip_of("server") == old[-1].hash, 10)
cut("127.0.2.1", RELAYS)
cut("127.0.3.1", RELAYS)
cut("127.0.3.1" if CONTROL else "127.0.2.1", "127.0.1.1")
hiding_bridge("second")
until(lambda: "status: fresh" in output("second"), 30)
states = re.findall("status: (.*)", output("second"))
verdict(
    states[-1:] == ["fresh"],
    f"it has the tip: {f'tip {old[-1].hash}' in output('second')}; in 30 s it said {states}",
)
