#!/usr/bin/python3
"""One failed read or accept must not end a bridge or a relay, or leave it deaf.

The errors are the kernel's own: `ss -K`, with which an operator drops connections, fails the next
read of a UDP socket, and ends a TCP socket's listening. --control leaves that command out.
"""
import socket

from kit.bridges import tail
from kit.harness import CONTROL, blocks, bridge, output, sh, submit, until, verdict


def listens(port):
    with socket.socket() as link:
        return link.connect_ex(("127.0.0.1", port)) == 0


bridge("--bind", "127.0.0.1:8500", "--zmq", "tcp://127.0.0.1:8405")
if not CONTROL:
    sh("ss -K -ua > /dev/null && ss -K -tl > /dev/null")
block, raw = next(blocks(100))
assert submit(raw).returncode == 0
good = until(lambda: block in output("bridge") and all(map(listens, (8403, 8404, 8405))), 5)
verdict(
    good and "restarting" not in output("relay-0"), f"{tail('bridge', 1)}; {tail('relay-0', 1)}"
)
