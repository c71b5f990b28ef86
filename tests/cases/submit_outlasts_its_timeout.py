#!/usr/bin/python3
"""While the validators are down, `submit` must end after one `--timeout`, however many files it
has, and not after one for each 512 that it keeps under way.
"""
from kit.chain import empty_chain
from kit.harness import init, ready, relay, verdict
from kit.mock_node import MockNode
from kit.operators import said, send

init()
nodes = [MockNode(i) for i in (0, 1)]
relay(0)
relay(1)
assert ready(20)
for node in nodes:
    node.down = True
result = send(empty_chain(1200), timeout=4)
waited_for = result.stderr.count("not confirmed as saved")
verdict(
    result.returncode == 3 and waited_for <= 512 and "stopped before" in result.stderr,
    f"it waited out {waited_for} blocks; {said(result)[-200:]}",
)
