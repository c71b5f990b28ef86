#!/usr/bin/python3
"""When the node has a block before the relays, `hashblock` and --on-header are repeated.

The relays are out of reach, and the bridge is restarted, as pools.md advises for `route: none`.
A real bcoin then gets three blocks elsewhere. --control: no restart.
"""
import signal
import time

from kit.bridges import cut, give, node, node_rpc, ports, save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, output, ready, relay, until, verdict
from kit.pools import subscribe, template

init(), relay(0), relay(1), node(9000)
assert ready(30)
runs, blocks, noticed = DIR / "runs", empty_chain(6), []
runs.touch()
flags = "--state", DIR / "state", "--rpc", 8404, "--zmq", 8405, "--on-header", f"echo >>{runs}"
bridge = start_bridge(*flags, *node_rpc(9000))
assert save(blocks[:3]).returncode == 0
assert until(lambda: template(8404)["height"] == 4 and "at height 3" in output("bridge"), 20)
cut(*ports("addresses"))
if not CONTROL:
    stop(bridge, signal.SIGTERM)
    start_bridge(*flags, *node_rpc(9000), fresh=False)
assert until(lambda: "route: none" in output("bridge"), 30)
subscribe(8405, lambda topic, _: topic == "hashblock" and noticed.append(template(8404)["height"]))
assert template(8404)["height"] == 4
before = len(runs.read_text())
for block in blocks[3:]:
    give(9000, [block])
    time.sleep(3)
told = until(lambda: noticed[-1:] == [7] and len(runs.read_text()) > before, 15)
seen = (
    f"notices brought work for {noticed}, and the hook ran {len(runs.read_text()) - before} times"
)
verdict(told, f"the pool had work for 4, the bridge has it for {template(8404)['height']}; {seen}")
