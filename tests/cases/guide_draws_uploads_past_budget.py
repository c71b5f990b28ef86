#!/usr/bin/python3
"""A serving client keeps to --serve-mbit and --serve-gb-per-day, whatever its neighbours ask.

A cut-off volunteer has 5 Mbit/s and 10 MB a day. Its guide is an ordinary server behind a
stand-in, which for 8 s also offers it the tip, and asks for an upload of that. --control: it asks
for a block that does not exist.
"""
import os
import re
import subprocess
import time

from kit import chain
from kit.bridges import save
from kit.harness import CONTROL, DIR, sh, state, until, verdict
from kit.neighbours import RELAYS, cut, padded, relays, tip_of
from kit.wire import (
    GREETING,
    OFFER,
    REQUEST,
    TO_CLIENT,
    UPLOAD,
    WATCH,
    Asker,
    Session,
    block_info,
    follow,
    thread,
    u16,
    u32,
    u64,
    udp,
)

relays()
follow("guide", "--bind", "127.0.3.1", "--serve", "127.0.3.1:8405")
assert until(lambda: state("guide") == "fresh", 8)
front, back, seen = udp(("127.0.5.1", 8405)), udp(("127.0.5.1", 0)), {}


def up():
    while True:
        datagram, seen["address"] = front.recvfrom(2000)
        if datagram[1] == WATCH:
            seen["ticket"] = datagram[8:20] + datagram[2:4]
        if datagram[1] != UPLOAD:
            back.sendto(datagram, ("127.0.3.1", 8405))


def down():
    while datagram := back.recv(2000):
        if datagram[1] == GREETING:
            seen["secret"] = datagram[10:26]
        front.sendto(datagram, seen["address"])


thread(up)
thread(down)
cut("127.0.1.1", RELAYS)
follow(
    "volunteer",
    "--bind",
    "127.0.1.1",
    "--neighbour",
    "127.0.5.1:8405",
    "--serve",
    "127.0.1.1:8405",
    "--serve-mbit",
    5,
    "--serve-gb-per-day",
    0.01,
    "--state",
    DIR / "state",
)
block = padded(chain.GENESIS, 900_000)
assert save([block]).returncode == 0
assert until(lambda: tip_of("volunteer") == block.hash and state("volunteer") == "fresh", 10)
sh("nft add rule ip t in ip saddr 127.0.1.1 ip daddr 127.0.5.1 counter")
wanted = os.urandom(32) if CONTROL else bytes.fromhex(block.hash)[::-1]
asker, session = Asker("127.0.5.1", ("127.0.1.1", 8405)), Session(seen["ticket"], seen["secret"])
began, n = time.monotonic(), 0
while time.monotonic() < began + 8 and n < 2000:
    if n % 50 == 0:
        asker.send(OFFER, block_info(block.raw) + u64(0) + b"\0" + u16(1))
    n += 1
    request = (
        wanted + u64(n << 32) + b"\0\0" + u16(400) + b"\1" + u32(0) + u32(200_000) + u32(200_000)
    )
    front.sendto(session.seal(REQUEST | TO_CLIENT, request), seen["address"])
    time.sleep(0.004)
sent = int(
    re.search(
        r"bytes (\d+)",
        subprocess.run("nft list chain ip t in", shell=True, capture_output=True, text=True).stdout,
    )[1]
)
verdict(sent < 6e6, f"the volunteer sent {sent / 1e6:.1f} MB in 8 s, for {n} requests")
