#!/usr/bin/python3
"""Pool software that listens for blocks at the bridge's peer port is no node. It must not raise the
trouble `node` while the real node is sound, nor hide that the real node has gone.

NOMP's `p2p` notifier shakes hands like this, and then only reads `inv`. --control leaves it out.
"""
import socket
import struct
import threading

from kit.bridges import save, start_bridge, tail
from kit.chain import empty_chain
from kit.harness import CONTROL, init, output, ready, relay, until, verdict
from kit.peer_node import PeerNode

init()
relay(0)
relay(1)
assert ready()
start_bridge()
real = PeerNode()
real_link = real.connect()
if not CONTROL:
    listener, link = PeerNode(follows=False), socket.create_connection(("127.0.0.1", 8403))
    version = (
        struct.pack("<iQq", 70015, 1, 0) + bytes(52) + b"12345678\x0e/node-stratum/" + bytes(5)
    )
    listener.send(link, "version", version)
    threading.Thread(target=listener.serve, args=[link], daemon=True).start()
chain = empty_chain(2)
assert save(chain).returncode == 0 and until(lambda: real.tip() == chain[-1].hash, 5)
false_alarm = until(lambda: "lags" in output("bridge"), 7)
real_link.shutdown(socket.SHUT_RDWR)
missed = not until(lambda: "no node is connected" in output("bridge"), 15)
verdict(not false_alarm and not missed, f"{false_alarm=}, {missed=}: {tail('bridge', 3)}")
