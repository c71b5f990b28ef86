#!/usr/bin/python3
"""An idle TCP client whose address has gone must soon free its place at a volunteer.

A second idle client is still there, and must keep its own. With --control the first one closes.
"""
import socket
import subprocess

from kit.harness import CONTROL, sh, until, verdict
from kit.neighbours import relays
from kit.tcp import PORT, volunteer

SERVER, GONE, THERE = "127.0.4.1", "127.0.2.1", "127.0.3.1"


def connect(source):
    client = socket.create_connection((SERVER, PORT), source_address=(source, 0))
    client.sendall(client.recv(8))  # Both ends have the same opening.
    return client


def has_place(source):
    words = "ss", "-Htn", "state", "established", "sport", str(PORT), "dst", source
    return bool(subprocess.check_output(words))


relays()
volunteer("server", SERVER)
gone, there = connect(GONE), connect(THERE)
assert has_place(GONE)
if CONTROL:
    gone.close()
sh(
    "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; };"
    f" add rule ip t in ip daddr {GONE} drop'"
)
freed = until(lambda: not has_place(GONE), 30)
kept = not until(lambda: not has_place(THERE), 2)
verdict(freed and kept, f"the dead client's place was freed: {freed}; the other's kept: {kept}")
