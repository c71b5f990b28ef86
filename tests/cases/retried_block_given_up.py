#!/usr/bin/python3
"""After `submitblock` answers "inconclusive", the bridge must offer the block to the relays for a
minute (K20).

The relays are out of reach for 66 s. Pool software submits a block, and again 55 s later. The
second call is answered "inconclusive" too, and the relays are back 7 s after that. They must get
the block. With --control the first call is left out.
"""
import time

from kit.bridges import FIRST, call, cut, mend, ports, relay_height, start_bridge, tail
from kit.chain import mine
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict

init()
relay(0)
relay(1)
assert ready()
start_bridge("--key", DIR / "net/pool.key", "--rpc", 8404)
block = mine(FIRST)
cut(*ports("addresses"))
began = time.monotonic()
if not CONTROL:
    assert call(8404, "submitblock", block.raw.hex()) == "inconclusive"
time.sleep(began + 55 - time.monotonic())
answer = call(8404, "submitblock", block.raw.hex())
answered = time.monotonic()
time.sleep(began + 66 - time.monotonic())
mend()
back = time.monotonic() - answered
got = until(lambda: relay_height(0) == relay_height(1) == 1, 25)
verdict(
    got or answer != "inconclusive",
    (
        f"the answer was {answer!r}; the relays were back {back:.0f} s later, and are at height"
        f" {relay_height(0)}; {tail('bridge', 1)}"
    ),
)
