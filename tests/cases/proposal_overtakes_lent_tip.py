#!/usr/bin/python3
"""A block that is proposed (BIP 23) on an instant template's parent waits until the node has that
parent, since the node would refuse it before. With --control the node has it by then.
"""
from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import MiningNode, after, template, thread, work_of


class Judging(MiningNode):
    def template(self, terms):
        if terms.get("mode") != "proposal":
            return super().template(terms)
        parent = bytes.fromhex(terms["data"])[4:36][::-1].hex()
        return None if parent == self.chain[-1] else "inconclusive-not-best-prevblk"


node = Judging(9000)
bridge(*node.flags, "--instant-templates")
lent, proposed = empty_chain(2)
assert until(lambda: template(8404).get("height") == 1, 10)
node.may_validate.clear()
thread(save, [lent])
assert until(lambda: work_of(template(8404)) == (lent.hash, "empty"), 20)
after(0.5, node.may_validate.set)
if CONTROL:
    assert until(lambda: lent.hash in node.chain, 10)
refusal = template(8404, mode="proposal", data=proposed.raw.hex())
verdict(refusal is None, f"the answer to the proposal: {refusal}")
