#!/usr/bin/python3
"""K24, K12: no ZeroMQ subscriber may cost the bridge its memory (client-23).

One subscriber sends 400 MB as parts of 1,000 bytes of one message that never ends. --control:
each part is a message of its own.
"""
import socket
import struct
import time

from kit.harness import CONTROL, ROSTER, init, output, ready, relay, start, until, verdict
from kit.meters import mb

init()
relay(0)
relay(1)
assert ready()
it = start("bridge", "tessera-client", "bridge", "--roster", ROSTER, "--zmq", 28332)
assert until(lambda: "status: fresh" in output("bridge"), 10)
link = socket.create_connection(("127.0.0.1", 28332))
link.settimeout(5)
link.sendall(b"\xff" + bytes(8) + b"\x7f\3\0" + b"NULL".ljust(20, b"\0") + bytes(32))
time.sleep(0.2)
hello = b"\5READY\x0bSocket-Type\0\0\0\3SUB"
link.sendall(bytes([4, len(hello)]) + hello)
time.sleep(0.2)
before, began, sent = mb(it.pid), time.monotonic(), 0
parts = (bytes([2 if CONTROL else 3]) + struct.pack(">Q", 1000) + b"\1" + bytes(999)) * 1000
try:
    while sent < 400 and time.monotonic() < began + 20:
        link.sendall(parts)
        sent += 1
except OSError:
    pass
time.sleep(1)
grown = mb(it.pid) - before
verdict(
    grown < 50,
    (
        f"one subscriber sent {sent} MB in {time.monotonic() - began - 1:.1f} s,"
        " and the bridge grew by"
        f" {grown} MB"
    ),
)
