#!/usr/bin/python3
"""No ZeroMQ subscriber may cost the bridge its memory or a block.

One subscriber names 20,000 topics of 1,000 bytes (20 MB) while blocks come. Control: it names
the same topic each time. --many: 100 subscribers share the work.
"""
# Variant: --many
import contextlib
import os
import socket
import struct
import sys
import threading
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, init, output, ready, relay, start, until, verdict
from kit.meters import mb, submit_all

init()
relay(0)
relay(1)
assert ready()
it = start("bridge", "tessera-client", "bridge", "--roster", ROSTER, "--zmq", 28332)
assert until(lambda: "status: fresh" in output("bridge"), 10)


def subscribe(count):
    hello = b"\5READY\x0bSocket-Type\0\0\0\3SUB"
    link = socket.create_connection(("127.0.0.1", 28332))
    links.append(link)
    link.sendall(b"\xff" + bytes(8) + b"\x7f\3\0" + b"NULL".ljust(20, b"\0") + bytes(32))
    time.sleep(0.2)
    link.sendall(bytes([4, len(hello)]) + hello)
    time.sleep(0.2)
    with contextlib.suppress(ConnectionError):
        for _ in range(count):
            topic = bytes(1000) if CONTROL else os.urandom(1000)
            link.sendall(b"\2" + struct.pack(">Q", 1001) + b"\1" + topic)


links, subscribers = [], 100 if "--many" in sys.argv else 1
before, worst = mb(it.pid), 0
for _ in range(subscribers):
    threading.Thread(target=subscribe, args=[20_000 // subscribers], daemon=True).start()
for block in chain.empty_chain(25):
    submit_all([block])
    began = time.monotonic()
    until(lambda: f"tip {block.hash}" in output("bridge"), 30)
    worst = max(worst, time.monotonic() - began)
    time.sleep(0.2)
grown = mb(it.pid) - before
verdict(
    grown < 200 and worst < 5, f"the bridge grew by {grown} MB; the slowest tip took {worst:.1f} s"
)
