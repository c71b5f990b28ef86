#!/usr/bin/python3
"""One client's wrong bodies must not keep the relays from taking another client's valid block
within 2 s (P1).

One host, with one ticket at each relay, offers 248 headers of some other chain from eight ports,
and uploads 101 wrong bytes for each. It does so once. A `submit` without a pool key then sends a
valid block. With `--control` the host sends no offers.
"""
import os
import time

from kit import chain
from kit.harness import CONTROL, until, verdict
from kit.meters import Follower, submit_all
from kit.sessions import Port, metric, start_network, stray_header, time_to_get_out
from kit.wire import Node, block_info


start_network()
made = chain.empty_chain(11)
submit_all(made[:10])
watcher = Follower()
assert until(lambda: watcher.seen, 8)
for i in range(2):
    session, body = Node(i, "127.0.50.1").session, os.urandom(101)
    work = [
        (port, stray_header(31 * p + n))
        for p in range(8)
        for port in [Port(session, i)]
        for n in range(0 if CONTROL else 31)
    ]
    for port, header in work:
        port.offer(block_info(header + body), data_follows=True)
    for port, header in work:
        port.push(header, 0, header + body)
time.sleep(0.2)
sent = Port.bytes_sent // 2000
took = time_to_get_out(watcher, made[10])
verdict(
    took < 2,
    (
        f"the valid block got out after {took} s (2 allowed). The other host had sent each relay"
        f" {sent} KB. {metric(0, 'offers_put_off|bad_bodies')}"
    ),
)
