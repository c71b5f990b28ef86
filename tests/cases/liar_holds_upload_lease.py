#!/usr/bin/python3
"""A submitter gets its block to a relay in 2 s plus its uplink's time, here 1.2 s, and one honest
relay is enough. Three relays of four keep asking for parts of the block, acknowledge them, and
throw them away. The honest one is 40 ms further. In the control they only say that they fetch it.
"""
import os
import struct
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, DIR, init, known_bug, other_host, ready, relay, sh, sha2, start
from kit.harness import verdict
from kit.masks import Mask
from kit.meters import Follower, like_tessera
from kit.stores import padded
from kit.wire import OFFER, OFFER_STATUS, REQUEST, UPLOAD, roster_with, u16, u32

PART = 20_000


class Liar(Mask):
    got, block, size = 0, None, 0

    def ask(self, client):
        self.got += PART
        at = self.got % (self.size - PART)
        terms = os.urandom(8) + b"\0\0" + u16(60_000) + b"\1" + u32(at) + u32(at + PART)
        if not CONTROL:
            self.say(client, REQUEST, self.block + terms + u32(self.got))

    def from_client(self, client, kind, payload):
        if kind == OFFER:
            if self.block != sha2(payload[:80]):
                self.got, self.block = 0, sha2(payload[:80])
            (self.size,) = struct.unpack_from("<I", payload, 80)
            self.sessions[client].proof = payload[219:223]  # its nonce, shortened
            self.say(client, OFFER_STATUS, self.block + b"\0")
            self.sessions[client].proof = bytes(4)
            self.ask(client)
        if kind == UPLOAD and payload[1] == 0 and self.block:
            self.ask(client)
        return kind not in (OFFER, UPLOAD)


class Far(Mask):
    def to_client(self, client, kind, datagram):
        self.later(0.04, datagram, client)


known_bug("deadline-5604")
init(4)
like_tessera()
for i in range(4):
    relay(i)
assert ready(20, 4)
there = other_host()
sh(" ".join(there) + " tc qdisc add dev eth0 root tbf rate 10mbit burst 16k latency 100ms")
doors = {i: ("10.9.0.1", 7000 + i) for i in range(4)}
for i, door in doors.items():
    (Liar if i else Far)(i, door)
watcher = Follower(stderr=subprocess.DEVNULL)
flags = "--roster", roster_with("far.toml", doors), "--timeout", 60, DIR / "block"
times, tip = [], chain.GENESIS
while len(times) < 3 and max(times, default=0) < 3.7:
    (DIR / "block").write_bytes((tip := padded(tip, 1_500_000)).raw)
    began = time.monotonic()
    sender = start("submit", "tessera-client", "submit", *flags, before=there)
    times.append(round(watcher.wait(tip, began, 60), 1))
    sender.kill()
    sender.wait()
verdict(
    max(times) < 3.7,
    f"a client beside the relays had the blocks after {times} s",
    bounded=max(times) < 45,
)
