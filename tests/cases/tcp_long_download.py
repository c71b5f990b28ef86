#!/usr/bin/python3
"""A long download holds up no proof of freshness, and idle connections cost others nothing.

The client fetches 15 s worth of history through a proxy whose buffers would take it all, at
4 Mbit/s. Meanwhile another client is stopped in mid-download, and strangers hold every place.
A new block comes NEW_AT seconds into the download, unless that is 0.
With --tor the line has 1 Mbit/s and a round trip of 600 ms.
"""
# Variant: NEW_AT=0 --tor
# Variant: NEW_AT=11 --tor
import os
import resource
import signal
import socket
import sys
import time

from kit.bridges import save
from kit.followers import host_on_line, padded, padded_chain, relays_for_other_hosts
from kit.harness import DIR, output, sh, state, until, verdict
from kit.neighbours import hashes, status, tip_of
from kit.tcp import PORT, circuit, follower, lapses, socks_server, volunteer

PLACES, TOR, NEW_AT = 512, "--tor" in sys.argv, int(os.environ.get("NEW_AT", 3))
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
relays_for_other_hosts()
blocks = padded_chain(3 if TOR else 10, 750_000)
blocks.append(padded(blocks[-1], 10))
assert save(blocks).returncode == 0
volunteer("server", "10.7.0.1", "--history", 20)
socks_server("10.7.0.9")
sh("ip addr add 10.5.0.1/32 dev lo")
strangers = [
    socket.create_connection(("10.7.0.1", PORT), 5, ("10.5.0.1", 0)) for _ in range(PLACES)
]
for each in strangers:
    each.sendall(b"tessera\1")
with socket.create_connection(("10.7.0.1", PORT), 5, ("10.5.0.1", 0)) as one_more:
    assert one_more.recv(8) == b""

flags = "--proxy", "socks5://10.7.0.9:1080", "--history", 20, "--block-events", "--neighbour"
stalled = follower("stalled", *flags, f"tcp://10.7.0.1:{PORT}", before=host_on_line(1, 20))
assert until(lambda: len(hashes("stalled", "block")) > 1, 15), output("stalled")
stalled.send_signal(signal.SIGSTOP)
circuit("10.7.0.9", "10.7.0.1", 0.6)
server, mbit = ("10.7.0.9", 1) if TOR else ("10.7.0.1", 4)
follower("client", *flags, f"tcp://{server}:{PORT}", before=host_on_line(0, mbit))
assert until(lambda: state("client") == "fresh", 15), output("client")
assert status(DIR / "server")["serving"]["tcp_clients"] == PLACES
had, began = len(hashes("client", "block")), time.monotonic()
if NEW_AT:
    time.sleep(NEW_AT)
    blocks.append(padded(blocks[-1], 30_000))
    assert save(blocks[-1:]).returncode == 0
in_time = until(lambda: blocks[-1].hash in hashes("client", "block"), 5)
whole = until(lambda: len(set(hashes("client", "block"))) == len(blocks), 60)
verdict(
    had < len(blocks) // 2
    and in_time
    and whole
    and tip_of("client") == blocks[-1].hash
    and not lapses("client"),
    f"fresh with {had} blocks, and the rest took {time.monotonic() - began:.0f} s and"
    f" {status(DIR / 'client')['received_bytes']} bytes in all;"
    f" new block in time: {in_time}; lapses: {lapses('client')}",
)
