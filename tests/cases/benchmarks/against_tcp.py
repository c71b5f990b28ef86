"""Times blocks of 1.5 MB over one line, by turns with the kernel's TCP. See bench/lines/run.

Arguments: Mbit/s, the round trip in ms, the share that is lost each way, and the blocks.

Tessera is timed from when a client beside the relays has the block. TCP is timed from when its
server tells of the bytes, which the client then asks for, on a connection that is already open.
At the end a download by TCP runs throughout one more block.
"""
import random
import socket
import statistics
import subprocess
import sys
import threading
import time
from contextlib import suppress

from kit.arrivals import Node, delays, settled, two_relays
from kit.neighbours import padded
from kit.wires import Wire, host_behind

BYTES, SERVER = 1_500_000, ("10.8.0.1", 9000)
MBIT, RTT_MS, LOSS, BLOCKS = map(float, sys.argv[1:])
CLIENT = f"""
import socket
line = socket.create_connection({SERVER})
while line.recv(1):
    line.send(b"?")
    for _ in range(100):
        line.recv({BYTES // 100}, socket.MSG_WAITALL)
        print(flush=True)
"""
sent_udp = 0


def lossy(wire, seed, counts=False):
    lots = random.Random(seed)

    def way(now, packet):
        global sent_udp
        sent_udp += len(packet) if counts and packet[9] == socket.IPPROTO_UDP else 0
        due = wire(now, packet)
        return None if lots.random() < LOSS else due

    return way


def by_tessera():
    global tip
    tip = padded(tip, BYTES)
    delays([beside, node], tip)
    return node.got[tip.hash] - beside.got[tip.hash]


def by_tcp():
    began = time.monotonic()
    connection.send(b"!")
    connection.recv(1)
    threading.Thread(target=connection.sendall, args=[bytes(BYTES)]).start()
    for _ in range(100):
        client.stdout.readline()
    return time.monotonic() - began


def rivals_mbit(began):
    """In the second from then."""
    return sum(began <= at < began + 1 for at in pieces) * BYTES / 100 * 8e-6


def send_without_end():
    with suppress(OSError):
        while True:
            connection.sendall(bytes(BYTES))


def note_pieces():
    for _ in client.stdout:
        pieces.append(time.monotonic())


def figures(times):
    return f"median {statistics.median(times):.2f} s, worst {max(times):.2f}"


two_relays()
delay = RTT_MS / 2000
there = host_behind(0, lossy(Wire(MBIT, delay), 1, counts=True), lossy(Wire(MBIT, delay), 2))
beside = Node()
node, tip = settled(before=there)
listener = socket.create_server(SERVER)
client = subprocess.Popen([*there, sys.executable, "-c", CLIENT], stdout=subprocess.PIPE)
connection, _ = listener.accept()
connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

ours, theirs, sent_udp = [], [], 0
for _ in range(int(BLOCKS)):
    for times, fetch in (ours, by_tessera), (theirs, by_tcp):
        times.append(fetch())
        time.sleep(1)
copies = sent_udp / BYTES / BLOCKS

pieces = []
for work in send_without_end, note_pieces:
    threading.Thread(target=work, daemon=True).start()
time.sleep(6)
before = rivals_mbit(time.monotonic() - 1)
by_tessera()
time.sleep(2.1)
after = rivals_mbit(node.got[tip.hash] + 1)
client.kill()
print(
    f"{MBIT:g} Mbit/s, {RTT_MS:g} ms, {LOSS:.0%} lost: Tessera {figures(ours)},"
    f" {copies:.2f} copies; TCP {figures(theirs)}; a rival has {before:.1f} Mbit/s before,"
    f" and {after:.1f} a second after"
)
