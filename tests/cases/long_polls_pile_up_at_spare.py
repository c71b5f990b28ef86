#!/usr/bin/python3
"""A call moves on if the best node cannot make a template (docs/bridge.md, Several nodes).

Both nodes are like Bitcoin Core: four RPC threads, and a long poll keeps its thread until the tip
changes, even if its caller has hung up. The first has the best tip but no peer, so it answers
getblocktemplate with -9. The spare is still validating that tip, for 15 s. The pool has ONE long
poll open. --control: no long poll.
"""
import threading
import time

from kit.bridges import call, save
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import TERMS, MiningNode, long_poll


class Node(MiningNode):
    has_peer, polls, most = True, 0, 0

    def __init__(self, port):
        self.threads = threading.Semaphore(4)
        super().__init__(port)

    def answer(self, method, params):
        is_poll = method == "getblocktemplate" and "longpollid" in params[0]
        self.polls += is_poll
        with self.threads:
            if method == "getblocktemplate" and not self.has_peer:
                return None, {"code": -9, "message": "not connected"}
            return super().answer(method, params)


def ask():
    try:
        return call(8404, "getblocktemplate", TERMS, timeout=6).get("height", "error")
    except TimeoutError:
        return "none in 6 s"


first, spare, blocks = Node(9000), Node(9001), empty_chain(6)
bridge(*first.flags, *spare.flags)
assert save(blocks[:5]).returncode == 0 and until(
    lambda: len(first.chain) == len(spare.chain) == 6, 20
)
first.has_peer = False
spare.may_validate.clear()
assert save(blocks[5:]).returncode == 0 and until(lambda: len(first.chain) == 7, 10)
time.sleep(6)
CONTROL or long_poll(8404, lambda _: None)
time.sleep(8)
got = [ask() for _ in range(3)]
verdict(got == [6] * 3, f"the spare was sent {spare.polls} long polls; calls for work got {got}")
