#!/usr/bin/python3
"""`hashblock` is repeated when a node was late at the notice.

The node takes 7 s over one block and, like Bitcoin Core under its lock, makes no template
meanwhile. The pool gives up on a call after 5 s, as ckpool did. --control: the node hands out its
old template meanwhile.
"""
import time

from kit.bridges import call, save
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import TERMS, MiningNode, subscribe, template


class Node(MiningNode):
    def template(self, terms):
        until(lambda: CONTROL or set(self.given) <= set(self.chain), 60)
        return super().template(terms)


def ask():
    try:
        work.append(call(8404, "getblocktemplate", TERMS, timeout=5)["height"])
    except TimeoutError:
        work.append("gave up")


own, work = Node(9000), []
bridge(*own.flags, "--zmq", 8405)
first, second = empty_chain(2)
assert save([first]).returncode == 0
assert until(lambda: call(9000, "getbestblockhash") == first.hash, 10)
time.sleep(1)
ask()
subscribe(8405, lambda topic, _: topic == "hashblock" and ask())
own.may_validate.clear()
assert save([second]).returncode == 0
time.sleep(7)
own.may_validate.set()
assert until(lambda: call(9000, "getbestblockhash") == second.hash, 10)
told = until(lambda: work[-1] == 3, 20)
verdict(
    told,
    f"the pool's calls brought {list(work)}; the bridge has work for {template(8404)['height']}",
)
