#!/usr/bin/python3
"""With several --node-rpc, blocks go to all, and calls to the first that is up and at the tip. A
long poll follows, and a node that hangs holds up neither a call nor a block.
"""
from kit.bridges import call, save
from kit.chain import empty_chain
from kit.harness import bridge, output, until, verdict
from kit.pools import MiningNode, long_poll, template

first, second, polled = MiningNode(9001), MiningNode(9002), []
bridge("--node-rpc", "http://127.0.0.1:9000", *first.flags, *second.flags)
blocks = empty_chain(3)


def answers(node):
    return until(lambda: template(8404)["coinbaseaux"]["flags"] == str(node.port), 10)


assert answers(first), "the node at port 9000 is down"
long_poll(8404, lambda job: polled.append(job["previousblockhash"]))

first.may_validate.clear()
assert save(blocks[:1]).returncode == 0
assert until(lambda: polled[-1] == blocks[0].hash, 10) and answers(second), "the first is behind"
assert call(8404, "submitblock", blocks[1].raw.hex()) is None
assert call(8404, "getblockheader", blocks[1].hash) == {"height": 2}
first.may_validate.set()
assert answers(first) and first.chain == second.chain, "the first has caught up"
assert call(8404, "getnewaddress") == first.port

first.may_answer.clear()
assert call(8404, "getmininginfo", timeout=9) == second.port, "the first hangs"
assert call(8404, "getnewaddress", timeout=9) == second.port
assert call(8404, "submitblock", blocks[2].raw.hex(), timeout=9) is None
assert until(lambda: polled[-1] == blocks[2].hash, 10)
first.may_answer.set()
verdict(
    answers(first)
    and first.chain[-1] == blocks[2].hash
    and until(lambda: "the node at 127.0.0.1:9000 does not answer" in output("bridge"), 20),
    f"the first node is at height {len(first.chain) - 1}",
)
