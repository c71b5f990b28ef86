#!/usr/bin/python3
"""A bridge that has only a neighbour gives the relays its node's best chain, also if they are on a
shorter branch that forks over 100 deep.

Relay 0, the servers, the bridge and its node have SEEN blocks of one branch. Relay 0 goes down, and
relays 1 and 2 come back and get another of 150. The node's branch grows to LENGTH, and the pool
mines two more. HOPS servers stand in a line. --control: the fork is 60 deep.
"""
# Variant: HOPS=2
# Variant: SEEN=120
# Variant: HOPS=2 SEEN=120
# Variant: LENGTH=190
import os
import re
import signal
import time

from kit import neighbours as kit
from kit.bridges import (
    call,
    give,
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

DEPTH = 60 if CONTROL else 150
HOPS = int(os.environ.get("HOPS", 1))
SEEN = int(os.environ.get("SEEN", DEPTH + 20))
LENGTH = int(os.environ.get("LENGTH", max(SEEN, DEPTH + 20)))
init(3)
relays = [relay(i) for i in range(3)]
assert ready(10, 3)
servers = [f"127.1.{hop}.1" for hop in range(HOPS)]
for hop, address in enumerate(servers):
    upstream = ("--neighbour", f"{servers[hop - 1]}:8405") if hop else ()
    follow(address, "--bind", address, "--serve", f"{address}:8405", *upstream)
assert until(lambda: all(state(address) == "fresh" for address in servers), 20)
flags = "--key", DIR / "net/pool.key", "--rpc", 8404, "--state", DIR / "state", *node_rpc(9000)
pool = start_bridge(*flags, "--bind", "127.0.2.1", "--neighbour", f"{servers[-1]}:8405")
node(9000, 8403)
main = empty_chain(2 + LENGTH + 2)
seen = 2 + SEEN
assert save(main[:2]).returncode == 0 and until(
    lambda: all(relay_height(i) == 2 for i in range(3)), 20
)
stop(relays[1], signal.SIGTERM)
stop(relays[2], signal.SIGTERM)
give(9000, main[:seen])
for i in range(2, seen, 100):
    save(main[i : min(i + 100, seen)], timeout=1)
assert until(lambda: time.sleep(0.5) or f"at height {seen}\n" in output("bridge"), 100), tail(
    "bridge"
)
assert until(lambda: all(kit.tip_of(address) == main[seen - 1].hash for address in servers), 20)
for address in "127.0.2.1", *servers[1:]:
    kit.cut(address, kit.RELAYS)
os.killpg(pool.pid, signal.SIGSTOP)
stop(relays[0], signal.SIGTERM)
relay(1)
relay(2)
assert until(lambda: relay_status(1).get("ready") and relay_status(2).get("ready"), 15)
assert save(empty_chain(DEPTH, main[1], tag=1)).returncode == 0
give(9000, main[seen:-2])
os.killpg(pool.pid, signal.SIGCONT)
time.sleep(5)
began = time.monotonic()
answers = [call(8404, "submitblock", block.raw.hex()) for block in main[-2:]]
done = until(
    lambda: time.sleep(0.5) or relay_height(1) == relay_height(2) == len(main),
    75,
)
verdict(
    done,
    (
        f"submitblock said {answers}; the node is at {call(9000, 'getblockcount')}; after"
        f" {time.monotonic() - began:.0f} s the relays are at {relay_height(1)};"
        f" {re.findall('status: .*', output('bridge'))[-1]}; {tail('bridge', 1)}"
    ),
)
