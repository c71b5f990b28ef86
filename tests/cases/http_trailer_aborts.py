#!/usr/bin/python3
"""An HTTP request beyond the limits must be refused, and must not end the program that reads it.

One chunked request with a trailer field of 66,000 bytes goes to a relay's monitor address, and
one to a bridge's --metrics port. Neither has a password. The first 8,000 bytes come a moment
before the rest.

--control makes the field 60,000 bytes long.
"""
import re
import socket
import time

from kit.harness import CONTROL, STARTED, bridge, output, settings, verdict

SIZE = 60_000 if CONTROL else 66_000


def send(port):
    try:
        with socket.create_connection(("127.0.0.1", port), 5) as connection:
            connection.sendall(
                b"GET /metrics HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nNote: "
                + b"a" * 8000
            )
            time.sleep(0.3)
            connection.sendall(b"a" * (SIZE - 8000) + b"\r\n\r\n")
            return connection.recv(100).split(b"\r")[0].decode() or "no answer"
    except OSError as error:
        return str(error)


bridge("--metrics", 8406)
client = STARTED[-1]
monitor = int(re.search(r'monitor = "[^"]*:(\d+)"', settings(0).read_text())[1])
answers = [send(monitor), send(8406)]
time.sleep(1)
deaths = re.findall(r"tessera-slow ended with [^;]*", output("relay-0"))
verdict(
    not deaths and client.poll() is None,
    (
        f"answers: {answers}; the relay: {deaths or 'runs'}; the bridge's exit code:"
        f" {client.poll()}; {output('bridge')[-120:] if client.poll() else ''}"
    ),
)
