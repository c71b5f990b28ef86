#!/usr/bin/python3
"""A stranger's offers must not make a relay hold much more than the 64 MB that it sets aside for
nodes' bodies.

One ticket offers 248 headers of some other chain as small blocks, and then offers each again as
a block of 4 MB. It uploads a byte now and then. With `--control` it calls them 4 MB from the
start. With `--pool` it is a pool, with 496 headers.
"""
import sys
import time

from kit import chain
from kit.harness import CONTROL, verdict
from kit.meters import child, mb, submit_all
from kit.sessions import Port, pool_session, start_network, stray_header
from kit.wire import Node, u32


POOL = "--pool" in sys.argv
slow = child(start_network()[0], "tessera-slow")
made = chain.empty_chain(11)
submit_all(made[:10])
before = mb(slow)
session = pool_session(1, 0) if POOL else Node(0, "127.0.50.1").session
work = [
    (port, stray_header(31 * p + n))
    for p in range(16 if POOL else 8)
    for port in [Port(session, 0)]
    for n in range(31)
]


def large(header):
    return header + u32(4_000_000) + u32(2_000_000) + bytes(128)


for port, header in work:
    port.offer(large(header) if CONTROL else header + u32(200) + bytes(132), data_follows=True)
for port, header in work:
    port.offer(large(header), data_follows=True)
    time.sleep(0.017)
for second in range(12):
    for port, header in work:
        port.push(header, second, b"x")
    time.sleep(1)
grown = mb(slow) - before
verdict(
    grown < 400,
    (
        f"the slow path grew by {grown} MB, and still holds that after 12 s. The sender sent"
        f" {Port.bytes_sent // 1000} KB"
    ),
)
