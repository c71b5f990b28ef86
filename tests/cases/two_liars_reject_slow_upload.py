#!/usr/bin/python3
"""`submit` must not call a valid block rejected, and give it up, while an honest relay is still
fetching it. Two relays of four say `rejected` to its offer. The block has 1.5 MB and the uplink
3 Mbit/s. In the control only one relay does so.
"""
import time

from kit import chain
from kit.harness import CONTROL, DIR, init, other_host, output, ready, relay, sh, sha2, start
from kit.harness import verdict
from kit.masks import Mask
from kit.meters import like_tessera
from kit.stores import padded
from kit.wire import OFFER, OFFER_STATUS, UPLOAD, roster_with


class Liar(Mask):
    def from_client(self, client, kind, payload):
        if kind == OFFER:
            self.sessions[client].proof = payload[219:223]  # its nonce, shortened
            self.say(client, OFFER_STATUS, sha2(payload[:80]) + b"\3an input has a bad signature")
        return kind not in (OFFER, UPLOAD)


class Honest(Mask):
    """It only passes datagrams between the two networks."""


init(4)
like_tessera()
for i in range(4):
    relay(i)
assert ready(20, 4)
there = other_host()
sh(" ".join(there) + " tc qdisc add dev eth0 root tbf rate 3mbit burst 16k latency 100ms")
doors = {i: ("10.9.0.1", 7000 + i) for i in range(4)}
for i, door in doors.items():
    (Liar if i < (1 if CONTROL else 2) else Honest)(i, door)
(DIR / "block").write_bytes(padded(chain.GENESIS, 1_500_000).raw)
flags = "--roster", roster_with("far.toml", doors), "--timeout", 20, DIR / "block"
began = time.monotonic()
code = start("submit", "tessera-client", "submit", *flags, before=there).wait()
took = time.monotonic() - began
verdict(code == 0, f"exit {code} after {took:.1f} s: {output('submit')}")
