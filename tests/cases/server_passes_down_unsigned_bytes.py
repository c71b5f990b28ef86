#!/usr/bin/python3
"""An honest serving client must pass down only bytes that a relay has signed for.

The server has no relay, and its neighbour is a rogue. Asked to describe a new block, the rogue
gives digests of its own, and then most of a body of junk that matches them. Someone asks the
server for the block. With --control the rogue uses the true body.
"""
import os
import select
import struct
import time

from kit import chain
from kit.harness import CONTROL, sha2, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, Forger, cut, padded, relays, tip_of
from kit.wire import DATA, REQUEST, Asker, follow, u16, u32


relays()
old = chain.empty_chain(3)
submit_all(old[:2])
rogue = Forger(("127.0.9.1", 8405))
follow(
    "server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405", "--neighbour", "127.0.9.1:8405"
)
assert until(lambda: state("server") == "fresh", 8)
submit_all(old[2:])
assert until(lambda: tip_of("server") == old[2].hash, 5)
cut("127.0.1.1", RELAYS)
time.sleep(6)
new = padded(old[-1], 160_000)
submit_all([new])
rogue.height, rogue.below, rogue.body = (
    new.height,
    150_000,
    new.raw if CONTROL else new.raw[:80] + b"JUNK" * 40_000 + new.raw[160_080:],
)
asker, right, wrong, end = Asker("127.0.2.1", ("127.0.1.1", 8405)), 0, [], time.monotonic() + 15
while time.monotonic() < end and not right and not wrong:
    asker.send(
        REQUEST,
        sha2(new.raw[:80])
        + os.urandom(8)
        + b"\0\0"
        + u16(2000)
        + b"\1"
        + u32(20_000)
        + u32(60_000),
    )
    while select.select([asker.socket], [], [], 0.3)[0]:
        if (datagram := asker.socket.recv(2000))[1] != DATA:
            continue
        at, size = struct.unpack_from("<IH", datagram, 14)
        if datagram[20 : 20 + size] == new.raw[at : at + size]:
            right += size
        else:
            wrong.append(datagram[20 : 20 + size])
verdict(
    not wrong,
    (
        f"the honest server passed down {right} true bytes and {sum(map(len, wrong))} false ones"
        f" {[w[:16] for w in wrong[:1]]}"
    ),
)
