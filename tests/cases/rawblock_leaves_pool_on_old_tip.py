#!/usr/bin/python3
"""Software that asks for the height at each `rawblock`, as public-pool does, learns of each new
tip. The node takes 0.5 s over the block, and every answer must agree with the notice.

With --slow it takes longer than a call may wait, so the notice must come again.
"""
# Variant: --instant-templates
# Variant: --slow
# Variant: --slow --instant-templates
import sys

from kit.bridges import call, save
from kit.chain import empty_chain
from kit.harness import bridge, until, verdict
from kit.pools import FullerNode, after, background, subscribe, template

SLOW = "--slow" in sys.argv
first, second = blocks = empty_chain(2)
node = FullerNode(9000, blocks)
ASKS = {
    "getmininginfo": lambda result: result["blocks"],
    "getblockchaininfo": lambda result: result["blocks"],
    "getblockcount": lambda result: result,
    "getbestblockhash": lambda result: 2 if result == second.hash else 1,
}
heights = {method: [] for method in ASKS}
bridge(*node.flags, "--zmq", 8405, *{"--instant-templates"}.intersection(sys.argv))
assert save([first]).returncode == 0 and until(lambda: template(8404)["height"] == 2, 10)
assert until(lambda: node.chain[-1] == first.hash, 10)


def ask(method):
    heights[method].append(ASKS[method](call(8404, method)))


def on_published(topic, body):
    for method in ASKS if (topic, body) == ("rawblock", second.raw) else ():
        background(ask, method)


subscribe(8405, on_published)
node.may_validate.clear()
background(save, [second])
assert until(lambda: second.hash in node.given, 20)
if SLOW:
    assert until(lambda: all(heights.values()), 20)
    if "--instant-templates" in sys.argv:
        assert all(each[0] == 2 for each in heights.values()), heights
        assert until(lambda: call(8404, "getblockcount") == 1, 20)  # The loan is called off.
        heights.update({method: [] for method in ASKS})
    first_answer = heights["getmininginfo"][:1] or [call(8404, "getmininginfo")["blocks"]]
    assert [call(8404, "getblockcount")] == first_answer == [1]
after(0.5, node.may_validate.set)
until(lambda: all(2 in each for each in heights.values()), 10)
verdict(all(2 in each and (SLOW or 1 not in each) for each in heights.values()), heights)
