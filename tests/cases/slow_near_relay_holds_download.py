#!/usr/bin/python3
"""A client with a sound path to one relay must have each block in 5 s (P2), whatever its path to a
nearer one does. That path is shaped to 1 Mbit/s, and the other, 130 ms longer, carries 50. With
--udp all UDP is shaped so, and the sound way is a server by TCP. With --control the shaped way is
cut, which is the worse fault.
"""
# Variant: --udp
import socket
import sys

from kit.arrivals import full_blocks, settled, two_relays
from kit.harness import CONTROL, verdict
from kit.tcp import PORT, volunteer
from kit.wires import Wire, host_behind

UDP = "--udp" in sys.argv
NEAR, PROTOCOL, SOURCE, DESTINATION = bytes([10, 8, 0, 1]), 9, slice(12, 16), slice(16, 20)


def parted(relay, shaped, sound):
    def way(now, packet):
        is_shaped = packet[PROTOCOL] == socket.IPPROTO_UDP if UDP else packet[relay] == NEAR
        return (shaped if is_shaped else sound)(now, packet)

    return way


two_relays()
flags = ["--neighbour", f"tcp://10.7.0.1:{PORT}"] if UDP else []
if UDP:
    volunteer("volunteer", "10.7.0.1")
far = 0.01 if UDP else 0.075
down = parted(SOURCE, (lambda *_: None) if CONTROL else Wire(1, 0.01), Wire(50, far))
up = parted(DESTINATION, Wire(50, 0.01), Wire(50, far))
node, tip = settled(*flags, before=host_behind(0, down, up))
took = full_blocks(node, tip, 3, patience=20)
verdict(max(took) < 5, f"blocks of 1.5 MB took {took} s")
