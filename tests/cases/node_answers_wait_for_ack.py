#!/usr/bin/python3
"""A node's answer on a reused connection must not wait for the kernel's delayed ACK, 40 ms a call.

The node writes each answer in two parts, and leaves Nagle's algorithm on. With --control it closes
each connection. The kernel's count is read, so that the machine's speed does not matter.
"""
from pathlib import Path

from kit.bridges import call
from kit.harness import CONTROL, GENESIS, bridge, verdict
from kit.mock_node import MockNode

CALLS = 100


class Node(MockNode):
    protocol = "HTTP/1.0" if CONTROL else "HTTP/1.1"


bridge("--node-rpc", Node(None).url)
for _ in range(CALLS):
    assert call(8404, "getbestblockhash") == GENESIS
names, counts = map(str.split, Path("/proc/net/netstat").read_text().splitlines()[:2])
delayed = int(counts[names.index("DelayedACKs")])
verdict(delayed < CALLS / 2, f"{delayed} delayed ACKs in {CALLS} calls")
