#!/usr/bin/python3
"""A bridge has two nodes by --node-rpc. The first moves to a shorter branch with more work, which
forks 20 blocks back. The relays must get that branch, and the pool's calls that tip.

--control: the bridge has only that node.
"""
from kit import chain
from kit.bridges import call, relay_status, start_bridge
from kit.harness import CONTROL, sha2, until, verdict
from kit.pools import serve_rpc
from kit.retargets import fast_branch, relays_on_slow_chain


def node(port):
    def answer(method, params):
        best = chains[port]
        known = {b.hash: b for b in [*slow, *best]}
        if method == "getbestblockhash":
            return best[-1].hash, None
        if method == "getblockhash" and params[0] < len(best):
            return best[params[0]].hash, None
        if method == "submitblock":
            block = sha2(bytes.fromhex(params[0]))[::-1].hex()
            return "duplicate" if block in known else "inconclusive", None
        if method in ("getblock", "getblockheader") and (block := known.get(params[0])):
            return block.raw.hex() if method == "getblock" else {"height": block.height}, None
        return None, {"code": -5, "message": "Block not found"}

    chains[port] = [chain.GENESIS, *slow]
    serve_rpc(port, answer)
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
