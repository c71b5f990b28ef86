#!/usr/bin/python3
"""With --instant-templates a pool has work on its own block while its node still validates that,
also if it makes one call at a time, as ckpool does. The node gets its `preciousblock` afterwards.
Software that watches the height, as public-pool does, sees the lent tip in every call.
"""
from kit.bridges import call
from kit.chain import empty_chain
from kit.harness import GENESIS, bridge, until, verdict
from kit.pools import FullerNode, template, work_of

[block] = empty_chain(1)
precious = []


class Node(FullerNode):
    def answer(self, method, params):
        if method == "preciousblock":
            return precious.append(params[0] in self.chain), None
        return super().answer(method, params)


node = Node(9000, [block])
bridge(*node.flags, "--instant-templates")
assert work_of(template(8404))[0] == GENESIS and call(8404, "getmininginfo") == {"blocks": 0}
node.may_validate.clear()
# Without the fix the first takes 4 s, and the second lasts until the loan is called off.
got = [
    call(8404, "submitblock", block.raw.hex()),
    call(8404, "preciousblock", block.hash),
    work_of(template(8404))[0],
    call(8404, "getblockhash", 1),
    call(8404, "getblockcount"),
    call(8404, "getmininginfo"),
    call(8404, "getblockchaininfo"),
]
node.may_validate.set()
until(lambda: precious, 10)
verdict(
    got == [None, None, block.hash, block.hash, 1, {"blocks": 1}, {"blocks": 1}]
    and precious == [True],
    f"it got {got}, and the node had the block at preciousblock: {precious}",
)
