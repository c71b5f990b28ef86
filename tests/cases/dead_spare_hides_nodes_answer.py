#!/usr/bin/python3
"""A call goes to the first node that is up, and the caller gets that node's answer. A bcoin answers
a `getblocktemplate` with an error, while the second --node-rpc is down. With --control there is no
second node.

With --hung the second node takes connections and answers nothing. With --syncing the first
is like a Bitcoin Core that is not ready to mine, which another node might be.
"""
# Variant: --hung
# Variant: --hung --syncing
import sys
import time

from kit.bridges import call, node, node_rpc
from kit.harness import CONTROL, bridge, verdict
from kit.pools import TERMS, MiningNode


class Syncing(MiningNode):
    def answer(self, method, params):
        if method == "getblocktemplate":
            return None, {"code": -10, "message": "in initial sync and waiting for blocks"}
        return super().answer(method, params)


(Syncing if "--syncing" in sys.argv else node)(9000)
if "--hung" in sys.argv:
    MiningNode(9001).may_answer.clear()
bridge(*node_rpc(9000), *([] if CONTROL else ["--node-rpc", "http://127.0.0.1:9001"]))
time.sleep(3)

asked = "getblocktemplate", {**TERMS, "longpollid": "of another node"}
own = call(9000, *asked)
assert own["code"] in (-8, -10), own
try:
    passed = call(8404, *asked, timeout=15)
except TimeoutError:
    passed = "nothing in 15 s"
verdict(passed == own, f"the node answers {own}, and the bridge {passed}")
