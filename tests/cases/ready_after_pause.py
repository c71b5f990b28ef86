#!/usr/bin/python3
"""The bridge's /ready must not say 200 when it has heard nothing for over 5 s (K25, K2).

The bridge is paused for 12 s, as in a suspended machine, and the relays are out of reach from
then on. A probe is waiting when it goes on. With --control it is cut off as long, and not
paused.
"""
import os
import signal
import socket
import time

from kit.bridges import cut, ports, start_bridge
from kit.harness import CONTROL, init, ready, relay, verdict

init()
relay(0)
relay(1)
assert ready()
it = start_bridge("--metrics", 8406)
if not CONTROL:
    os.killpg(it.pid, signal.SIGSTOP)
cut(*ports("addresses"))
time.sleep(12)
probe = socket.create_connection(("127.0.0.1", 8406))
probe.send(b"GET /ready HTTP/1.0\r\n\r\n")
os.killpg(it.pid, signal.SIGCONT)
answer = probe.recv(999).decode()
verdict(" 503 " in answer, f"12 s after the last word from a relay: {answer.splitlines()[0]}")
