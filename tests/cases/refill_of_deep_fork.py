#!/usr/bin/python3
"""The bridge must give relays its node's best chain, also if it has seen that chain before and it
forks over 512 deep (K17, C1; bridge-1).

Three relays. Relay 0, the bridge and its bcoin have one branch, of DEPTH + 20 blocks. Relay 0
goes down, and relays 1 and 2 come back and get another of DEPTH (900), while the bridge is
paused. The pool mines on. --control restarts the bridge instead. With HURRY, the bridge's first
submissions, which only relay 0 has confirmed, are still under way then (bridge-38).
"""
# Variant: HURRY=1
import os
import re
import signal
import time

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
from kit.harness import CONTROL, DIR, init, output, ready, relay, until, verdict

DEPTH = int(os.environ.get("DEPTH", 900))
init(3)
relays = [relay(i) for i in range(3)]
assert ready(10, 3)
flags = "--key", DIR / "net/pool.key", "--rpc", 8404, "--state", DIR / "state", *node_rpc(9000)
pool = start_bridge(*flags)
node(9000, 8403)
main = empty_chain(2 + DEPTH + 22)
seen = len(main) - 2
assert save(main[:2]).returncode == 0 and until(
    lambda: all(relay_height(i) == 2 for i in range(3)), 20
)
stop(relays[1], signal.SIGTERM)
stop(relays[2], signal.SIGTERM)
give(9000, main[:seen])
for i in range(2, seen, 100):
    save(main[i : min(i + 100, seen)], timeout=1)
while "HURRY" in os.environ and (height := relay_height(0)) < seen:
    save(main[height : min(height + 100, seen)], timeout=1)
assert until(lambda: time.sleep(0.5) or f"at height {seen}\n" in output("bridge"), 100), tail(
    "bridge"
)
stop(pool, signal.SIGTERM) if CONTROL else os.killpg(pool.pid, signal.SIGSTOP)
stop(relays[0], signal.SIGTERM)
relay(1)
relay(2)
assert until(lambda: relay_status(1).get("ready") and relay_status(2).get("ready"), 15)
assert save(empty_chain(DEPTH, main[1], tag=1)).returncode == 0
start_bridge(*flags, fresh=False) if CONTROL else os.killpg(pool.pid, signal.SIGCONT)
time.sleep(5)
answers = [call(8404, "submitblock", block.raw.hex()) for block in main[-2:]]
began = time.monotonic()
done = until(
    lambda: time.sleep(0.5) or relay_height(1) == relay_height(2) == len(main),
    int(os.environ.get("WAIT", 40)),
)
verdict(
    done,
    (
        f"submitblock said {answers}; the node is at {call(9000, 'getblockcount')}; after"
        f" {time.monotonic() - began:.0f} s the relays are at {relay_height(1)};"
        f" {re.findall('status: .*', output('bridge'))[-1]}; {tail('bridge', 1)}"
    ),
)
