#!/usr/bin/python3
"""--on-header is repeated when a node was late or down at the notice (docs/bridge.md).

The pool asks for work at each run of --on-header. The node takes 2 s over a block, and 1 s into
that the bridge is restarted cleanly, which ends the pool's held call. --control: no restart.

--cut: the relays are out of reach, and the node gets a block elsewhere while the bridge restarts.
"""
# Variant: --cut
import signal
import sys
import time

from kit.bridges import cut, ports, save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict
from kit.pools import MiningNode, template, thread


def pool(seen=0):
    while until(lambda: len(runs.read_text()) > seen, 600):
        seen = len(runs.read_text())
        try:
            work.append(template(8404).get("height", "error"))
        except OSError:
            work.append("failed")


init(), relay(0), relay(1)
assert ready(30)
own, runs, work, blocks = MiningNode(9000), DIR / "runs", [], empty_chain(2)
runs.touch()
flags = "--state", DIR / "state", "--rpc", 8404, "--on-header", f"echo >>{runs}", *own.flags
bridge = start_bridge(*flags)
thread(pool)
assert save(blocks[:1]).returncode == 0 and until(lambda: work[-1:] == [2], 10)
time.sleep(2)
if in_cut := "--cut" in sys.argv:
    cut(*ports("addresses"))
else:
    own.may_validate.clear()
    assert save(blocks[1:]).returncode == 0
time.sleep(1)
if not CONTROL:
    stop(bridge, signal.SIGTERM)
time.sleep(1)
own.extend(blocks[1].hash) if in_cut else own.may_validate.set()
if not CONTROL:
    start_bridge(*flags, fresh=not in_cut)
told = until(lambda: work[-1] == 3, 20)
verdict(told, f"notices brought {list(work)}; the bridge has work for {template(8404)['height']}")
