#!/usr/bin/python3
"""When the node has better work than the pool, long polls end, `hashblock` comes and --on-header
runs, though the relays have no news and the node wakes no poll.

The node takes so long over a block that the pool gets the old template again. With --ahead it has a
block that the relays lack.
"""
# Variant: --instant-templates
# Variant: --ahead
import sys
import threading

from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import DIR, bridge, until, verdict
from kit.pools import MiningNode, long_poll, subscribe, template, work_of


class Node(MiningNode):
    def template(self, terms):
        if terms.get("longpollid") == self.chain[-1]:
            threading.Event().wait()
        return super().template(terms)


node, runs, noticed, polled = Node(9000), DIR / "runs", [], []
runs.touch()
flags = "--zmq", 8405, "--on-header", f"echo >>{runs}"
bridge(*node.flags, *flags, *{"--instant-templates"}.intersection(sys.argv))
first, second = empty_chain(2)
old, new = (first.hash, "full"), (second.hash, "full")
assert save([first]).returncode == 0
assert until(lambda: node.chain[-1] == first.hash and runs.read_text(), 10)
long_poll(8404, lambda job: polled.append(work_of(job)))
subscribe(8405, lambda topic, _: topic == "hashblock" and noticed.append(work_of(template(8404))))

if "--ahead" not in sys.argv:
    node.may_validate.clear()
    assert save([second]).returncode == 0 and until(lambda: old in noticed, 15)
    assert until(lambda: len(runs.read_text()) > len(noticed), 10)
before = runs.read_text()
node.extend(second.hash)
verdict(
    until(lambda: noticed[-1:] == polled[-1:] == [new] and runs.read_text() != before, 10),
    f"notices brought {noticed}, and polls {polled}; the hook ran: {runs.read_text() != before}",
)
