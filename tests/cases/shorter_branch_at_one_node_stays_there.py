#!/usr/bin/python3
"""A bridge has two nodes by --node-rpc. The first moves to a shorter branch with more work, which
forks 20 blocks back. The relays must get that branch, and the pool's calls that tip.

--control: the bridge has only that node.
"""
from kit import chain
from kit.bridges import call, relay_status, start_bridge
from kit.harness import CONTROL, until, verdict
from kit.retargets import fast_branch, relays_on_slow_chain, serve_chain


def node(port):
    chains[port] = [chain.GENESIS, *slow]
    serve_chain(port, lambda: chains[port], slow)
    return ["--node-rpc", f"http://127.0.0.1:{port}"]


slow, chains = relays_on_slow_chain(), {}
start_bridge("--rpc", 8404, *node(9001), *([] if CONTROL else node(9002)))
fast = fast_branch(slow, 27)
chains[9001] = [chain.GENESIS, *slow[:10], *fast]
good = until(lambda: relay_status(0)["tip"]["hash"] == fast[-1].hash, 40)
pools = until(lambda: call(8404, "getbestblockhash") == fast[-1].hash, 3)
verdict(
    good and pools, f"the relays have the best chain: {good}; the pool is told its tip: {pools}"
)
