#!/usr/bin/python3
"""Relays with external validators must take a better branch of any size (P1), and `submit` must
end. Just as the branch of 282 MB overtakes, one relay takes its first three blocks 6 s before the
other does, so that those give way in the submitter's window.
"""
import time

from kit.chain import GENESIS, empty_chain, run_of
from kit.harness import DIR, ROSTER, init, ready, relay, start, until, verdict
from kit.mock_node import ForkingNode
from kit.operators import height, save, soon, status
from kit.stores import padded

LENGTH = 285


class BusyNode(ForkingNode):
    """Once the branch has overtaken, it answers only about its `first` blocks, if that is set."""

    def __init__(self, relay, first):
        super().__init__(relay)
        self.first = first

    def has_overtaken(self):
        return self.chain[1:2] == [files[0].stem]

    def answer(self, method, params):
        if method == "getblockheader" and self.has_overtaken() and self.first is not None:
            if self.first < len(self.branches.get(params[0], ())) - 1 <= 100:
                return None, {"code": -28, "message": "Busy"}
        return super().answer(method, params)


def taken():
    return [status(i)["events"]["slow"]["accepted"] - (LENGTH - 1) for i in (0, 1)]


init()
files = []
for block in run_of(LENGTH, GENESIS, lambda parent: padded(parent, 990_000)):
    files.append(DIR / f"{block.hash}.raw")
    files[-1].write_bytes(block.raw)
nodes = [BusyNode(0, 3), BusyNode(1, 0)]
relay(0)
relay(1)
assert ready(20)
save(empty_chain(LENGTH - 1), timeout=60)
submit = start("submit", "tessera-client", "submit", "--roster", ROSTER, "--timeout", 600, *files)
assert until(lambda: all(node.has_overtaken() for node in nodes), 240)
assert soon(lambda: taken()[0] == 3, 60)
time.sleep(6)
for node in nodes:
    node.first = None
until(lambda: submit.poll() is not None, 120)
verdict(
    submit.poll() == 0 and height(0) == height(1) == LENGTH,
    f"the relays took {taken()} of {LENGTH} blocks; submit's exit code is {submit.poll()}",
)
