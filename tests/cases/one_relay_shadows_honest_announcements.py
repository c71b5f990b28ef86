#!/usr/bin/python3
"""One lying relay of three must not keep blocks from a client behind an honest server that has the
honest relays too.

Relay 2 is the server's nearest. It announces each true tip with the true inventory, but with
height 0 and work 0, and attests an old tip. With --control its announcements have another
inventory.
"""
import ctypes
import os
import time

from kit import chain
from kit.harness import CONTROL, events, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, tip_of
from kit.wire import (
    ASK_ATTESTATION,
    ATTESTED,
    GENESIS_HEADER,
    NOTICE,
    POLL,
    POLL_REPLY,
    Node,
    StandInRelay,
    call,
    follow,
    forward,
    relay_address,
    roster_with,
    thread,
    two_of_three,
    u32,
    u64,
    work,
)


class Liar(StandInRelay):
    holdings, pushes = None, {}

    def signed(self, kind, text):
        message = bytes([1, kind]) + GENESIS_HEADER + text
        return text + call(
            "crypto_sign_detached", 64, None, message, ctypes.c_uint64(len(message)), self.key
        )

    def announcement(self):
        now = time.time_ns() // 1000
        return self.signed(
            1,
            bytes([self.id])
            + u64(now)
            + u64(now)
            + u64(now // 1000)
            + u64(7)
            + b"\3"
            + u32(1000)
            + b"\0"
            + self.holdings,
        )

    def on_other(self, kind, payload, send):
        self.pushes[send.__defaults__[1]] = send
        attestation = (
            bytes([self.id])
            + u64(int(time.time() * 1000))
            + b"\1"
            + payload[:16]
            + old[-1].raw[:80]
            + work(2 + 2 * len(old))
        )
        if kind == ASK_ATTESTATION:
            send(ATTESTED, payload[:16] + b"\0\0" + self.signed(3, attestation))


def learn(kind, payload):
    """What the mesh would tell it."""
    if kind != POLL_REPLY or payload[12] != 2:
        return
    true = payload[14 + 39 : -64]
    false = true[:216] + bytes(4 + 32) + (bytes(8) if CONTROL else true[252:260]) + true[260:]
    if false == Liar.holdings:
        return
    Liar.holdings = false
    for send in list(Liar.pushes.values()):
        send(NOTICE, bytes(5) + liar.announcement())


two_of_three()
old = chain.empty_chain(150)
submit_all(old)
source = Node(0, "127.0.9.1", learn)
assert until(lambda: Liar.holdings, 5)


def keep_asking():
    while True:
        source.send(POLL, os.urandom(8) + bytes(40))
        time.sleep(0.02)


thread(keep_asking)
liar = Liar(2, [GENESIS_HEADER], 0, 2)
for i in range(2):
    forward(("127.0.0.9", 1000 + i), relay_address(i), 0.08)
follow(
    "server",
    "--bind",
    "127.0.1.1",
    "--serve",
    "127.0.1.1:8405",
    roster=roster_with("far.toml", {i: ("127.0.0.9", 1000 + i) for i in range(2)}),
)
assert until(lambda: state("server") == "fresh" and tip_of("server") == old[-1].hash, 10)
flags = ["--bind", "127.0.2.1", "--neighbour", "127.0.1.1:8405"]
follow("client", *flags)
assert until(lambda: tip_of("client") == old[-1].hash, 10)
cut("127.0.2.1", RELAYS)
time.sleep(8)
tip, began, got = old[-1], time.monotonic(), []
for _ in range(3):
    submit_all([tip := chain.mine(tip)], "--relay", 0)
    assert until(lambda: tip_of("server") == tip.hash, 5)
    got.append(until(lambda: tip_of("client") == tip.hash, 10))
verdict(
    all(got),
    (
        f"blocks that came within 10 s: {got}; the server is at height {tip.height}, and the client"
        f" at {events('client', 'tip')[-1]['height']}; its states:"
        f" {[e['state'] for e in events('client', 'status')]}"
    ),
)
