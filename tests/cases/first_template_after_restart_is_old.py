#!/usr/bin/python3
"""After `hashblock`, `getblocktemplate` waits up to 4 s for the node, so that it does not return
the old template. The bridge restarts, and the pool's next call follows the notice of a block that
the node takes 1.5 s to validate. With --control the pool has asked once more since the restart.
"""
from kit.bridges import save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict
from kit.pools import MiningNode, after, subscribe, template

init()
relay(0)
relay(1)
assert ready()
node, noticed = MiningNode(9000), []
flags = "--state", DIR / "state", "--rpc", 8404, "--zmq", 8405, *node.flags
old, new = empty_chain(2)
first = start_bridge(*flags)
assert save([old]).returncode == 0 and until(lambda: node.chain[-1] == old.hash, 10)
assert template(8404)["previousblockhash"] == old.hash
stop(first)
start_bridge(*flags)
if CONTROL:
    template(8404)

subscribe(8405, lambda topic, body: topic == "hashblock" and noticed.append(body.hex()))
node.may_validate.clear()
assert save([new]).returncode == 0
assert until(lambda: new.hash in noticed, 10)
after(1.5, node.may_validate.set)
job = template(8404)
verdict(
    job["previousblockhash"] == new.hash,
    f"after the notice of block {new.height}, the pool got work for height {job['height']}",
)
