#!/usr/bin/python3
"""K5: `trouble (node)` is told only while a node is gone, lags or does not take blocks.

bcoin starts 300 blocks behind, and catches up from the bridge, which also has --node-rpc.

--control: it has the blocks before the bridge starts.
"""
import time

from kit import chain
from kit.bridges import call, give, node, node_rpc, start_bridge
from kit.harness import CONTROL, DIR, init, ready, relay, run, until, verdict
from kit.meters import submit_all

init()
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(300)
submit_all(made)
node(9000, 8403)
if CONTROL:
    give(9000, made)
start_bridge("--state", DIR / "s", *node_rpc(9000))
assert until(lambda: call(9000, "getbestblockhash") == made[-1].hash, 60)
level = time.monotonic()


def troubles():
    time.sleep(0.5)
    said = run("tessera-client", "status", "--state", DIR / "s").stdout
    return [line for line in said.splitlines() if "did not take" in line]


time.sleep(8)
clear = until(lambda: not troubles(), 15)
verdict(clear, f"{time.monotonic() - level:.0f} s after the node had every block: {troubles()}")
