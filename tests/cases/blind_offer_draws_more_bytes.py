#!/usr/bin/python3
"""An unproven sender must never get more bytes than it sent (C18).

A pool offers a header from a proven address, and goes quiet for 15 s, until every pass of that
address has run out. One offer with no pass then comes from there. With `--control` the first
offer is left out.
"""
import select
import time

from kit import chain
from kit.harness import CONTROL, verdict
from kit.meters import submit_all
from kit.sessions import pool_session, start_network, stray_header
from kit.wire import OFFER, POLL, payload_of, relay_address, u16, u32, u64, udp


start_network()
submit_all(chain.empty_chain(3))
session, door = pool_session(1, 0), udp(("127.0.50.1", 0))
door.connect(relay_address(0))


def offer(n):
    return door.send(
        session.seal(OFFER, stray_header(n) + u32(4_000_000) + bytes(132) + u64(0) + b"\0" + u16(1))
    )


def received(seconds: float) -> int:
    total, end = 0, time.monotonic() + seconds
    while select.select([door], [], [], max(end - time.monotonic(), 0))[0]:
        total += len(door.recv(2000))
    return total


door.send(session.seal(POLL, bytes(48)))
session.proof = payload_of(door.recv(2000))[8:12]
if not CONTROL:
    offer(1)
received(15)
assert received(1) == 0
session.proof = bytes(4)
sent = offer(2)
got = received(12)
verdict(got <= sent, f"one offer of {sent} bytes with no pass drew {got} bytes")
