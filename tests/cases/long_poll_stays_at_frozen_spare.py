#!/usr/bin/python3
"""Any change of the best work ends a long poll, wherever it waits. The spare node is frozen, and
the first restarts under the poll. Like a bcoin that has made no template yet, it then wakes no
poll.
"""
import threading
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.door import Door
from kit.harness import GENESIS, bridge, until, verdict
from kit.pools import MiningNode, polled_jobs, template


class Node(MiningNode):
    polls = 0

    def template(self, terms):
        if terms.get("longpollid") == self.chain[-1]:
            self.polls += 1
            threading.Event().wait()
        return super().template(terms)


first, spare = Node(9000), MiningNode(9002)
door = Door(9001, first.port)
bridge(*door.flags, *spare.flags)
# The spare has the calls until the first has answered the bridge.
assert until(lambda: template(8404)["coinbaseaux"]["flags"] == f"{first.port}", 10)
jobs = polled_jobs(8404)
assert until(lambda: first.polls, 10)
spare.may_answer.clear()
time.sleep(4)  # It then counts as down.
door.close()
time.sleep(1.5)
door.open()
assert until(lambda: first.polls > 1, 25) and jobs[-1]["previousblockhash"] == GENESIS
(block,) = empty_chain(1)
assert save([block]).returncode == 0 and until(lambda: first.chain[-1] == block.hash, 10)
verdict(
    until(lambda: jobs[-1]["previousblockhash"] == block.hash, 5),
    f"the node has work for height 2, and long polls brought {[job['height'] for job in jobs]}",
)
