#!/usr/bin/python3
"""A block that the node at --node-rpc refuses must be given again only with backoff, though its
child needs it. Once the node takes it, it must get the rest.
"""
import time

from kit.bridges import save, start_bridge
from kit.chain import empty_chain
from kit.harness import init, ready, relay, until, verdict
from kit.mock_node import MockNode


class Node(MockNode):
    refuses, refusals = True, 0

    def answer(self, method, params):
        if self.refuses and params == [chain[0].raw.hex()]:
            self.refusals += 1
            return "time-too-new", None
        return super().answer(method, params)


init()
relay(0)
relay(1)
assert ready()
chain, node = empty_chain(3), Node(None)
start_bridge("--node-rpc", node.url)
assert save(chain).returncode == 0
time.sleep(4)
node.refuses = False
caught_up = until(lambda: node.chain[-1] == chain[-1].hash, 20)
verdict(caught_up and node.refusals < 10, f"{node.refusals} refusals in 4 s; {caught_up=}")
