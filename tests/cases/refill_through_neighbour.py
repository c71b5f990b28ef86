#!/usr/bin/python3
"""A bridge that has only a neighbour must give the relays the blocks that they lack (K17, K26, C2;
bridge-1).

As bridge_never_refills_relays, but the pool is cut off from the relays and has one honest
server. Relays 1 and 2 are down for MISSED (17) blocks, then relay 0 goes down and they come
back. The pool mines on. --control has 14 blocks. A server has 256 in stock.
"""
# Variant: MISSED=300
import os
import re
import signal
import time

from kit import neighbours as kit
from kit.bridges import (
    call,
    node,
    node_rpc,
    relay_height,
    relay_status,
    save,
    start_bridge,
    stop,
    tail,
)
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, output, ready, relay, state, until, verdict
from kit.wire import follow


MISSED = int(os.environ.get("MISSED", 14 if CONTROL else 17))
init(3)
relays = [relay(i) for i in range(3)]
assert ready(10, 3)
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 8)
time.sleep(2)
start_bridge(
    "--key",
    DIR / "net/pool.key",
    "--rpc",
    8404,
    "--state",
    DIR / "state",
    *node_rpc(9000),
    "--bind",
    "127.0.2.1",
    "--neighbour",
    "127.0.1.1:8405",
)
node(9000, 8403)
main = empty_chain(5 + MISSED + 2)
assert save(main[:5]).returncode == 0 and until(
    lambda: all(relay_height(i) == 5 for i in range(3)), 20
)
time.sleep(5)
kit.cut("127.0.2.1", kit.RELAYS)
time.sleep(8)
stop(relays[1], signal.SIGTERM)
stop(relays[2], signal.SIGTERM)
for first in range(0, MISSED, 32):
    save(main[5:-2][first : first + 32], timeout=2)
assert until(lambda: call(9000, "getblockcount") == 5 + MISSED, 15), tail("bridge")
stop(relays[0], signal.SIGTERM)
relay(1)
relay(2)
assert until(lambda: relay_status(1).get("ready") and relay_status(2).get("ready"), 15)
time.sleep(8)
answers = [call(8404, "submitblock", block.raw.hex()) for block in main[-2:]]
began = time.monotonic()
done = until(lambda: time.sleep(0.5) or relay_height(1) == relay_height(2) == len(main), 130)
verdict(
    done,
    (
        f"submitblock said {answers}; the node is at {call(9000, 'getblockcount')}; after"
        f" {time.monotonic() - began:.0f} s the relays are at {relay_height(1)};"
        f" {re.findall('status: .*', output('bridge'))[-1]}"
    ),
)
