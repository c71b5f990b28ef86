#!/usr/bin/python3
"""The bridge must give the relays every block of its node's best chain that they lack (K17).

Three relays. Relays 1 and 2 are down while others mine 17 blocks, which reach relay 0, a pool's
bridge and its bcoin. Then relay 0 goes down, and the other two come back with their disks
intact. The pool mines on. Relays 1 and 2 must get its node's whole chain. With --control the
bridge is restarted, without --state, after the relays have changed places.
"""
import os
import signal
import time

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
from kit.harness import CONTROL, DIR, init, output, ready, relay, until, verdict

MISSED = int(os.environ.get("MISSED", 17))
init(3)
relays = [relay(i) for i in range(3)]
assert ready(10, 3)
flags = "--key", DIR / "net/pool.key", "--rpc", 8404, "--metrics", 8406, *node_rpc(9000)
pool = start_bridge(*flags, "--state", DIR / "state")
node(9000, 8403)
main = empty_chain(2 + MISSED + 2)
assert save(main[:2]).returncode == 0 and until(
    lambda: all(relay_height(i) == 2 for i in range(3)), 10
)
stop(relays[1], signal.SIGTERM)
stop(relays[2], signal.SIGTERM)
save(main[2:-2], timeout=2)
assert until(lambda: call(9000, "getblockcount") == 2 + MISSED, 15), tail("bridge")
if os.environ.get("RESTART"):
    stop(pool, signal.SIGTERM)
    pool = start_bridge(*flags, "--state", DIR / "state", fresh=False)
    time.sleep(3)
stop(relays[0], signal.SIGTERM)
relay(1)
relay(2)
assert until(lambda: relay_status(1).get("ready") and relay_status(2).get("ready"), 15)
if CONTROL:
    stop(pool, signal.SIGTERM)
    start_bridge(*flags)
time.sleep(8)
answers = [call(8404, "submitblock", block.raw.hex()) for block in main[-2:]]
top = call(9000, "getblockcount")
done = until(lambda: relay_height(1) == relay_height(2) == top, int(os.environ.get("WAIT", 70)))
said = [line for line in output("bridge").splitlines() if "status:" in line][-1]
verdict(
    done,
    (
        f"submitblock said {answers}; the node is at {top}; relays 1 and 2 are at"
        f" {relay_height(1)} and {relay_height(2)}; {said}; {tail('bridge', 1)}"
    ),
)
