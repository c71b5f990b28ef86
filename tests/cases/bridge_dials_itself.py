#!/usr/bin/python3
"""A bridge that waits for its node must leave the node's port free.

The port is one that the kernel also gives to outgoing connections, so a try may meet itself. Here
it is the only one. The node starts three seconds after the bridge. With --control the kernel has
other ports to give.
"""
import socket
import time
from pathlib import Path

from kit.bridges import start_bridge
from kit.harness import CONTROL, init, output, ready, relay, verdict

PORT = 18444
init()
relay(0)
relay(1)
assert ready()
start_bridge("--connect", f"127.0.0.1:{PORT}")
if not CONTROL:
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(f"{PORT} {PORT}")
time.sleep(3)
refusals = []
for _ in range(3):  # A try takes the port for a moment.
    try:
        socket.create_server(("127.0.0.1", PORT)).close()
    except OSError as error:
        refusals.append(error.strerror)
    time.sleep(0.3)
verdict(len(refusals) < 2, f"the node's tries to listen: {refusals}; {output('bridge')[-200:]}")
