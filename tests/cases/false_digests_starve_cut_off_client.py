#!/usr/bin/python3
"""One lying relay of three must not keep a block from a client behind an honest server that holds
it.

Relay 2 announces the true tip 50 times a second, each time with other false digests. The client
is 60 ms from the server. With --control it announces as often, with the true digests.
"""
import ctypes
import os
import time

from kit import chain
from kit.harness import CONTROL, events, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, padded, tip_of
from kit.wire import (
    GENESIS_HEADER,
    NOTICE,
    POLL,
    POLL_REPLY,
    Node,
    StandInRelay,
    call,
    follow,
    forward,
    thread,
    two_of_three,
    u32,
    u64,
)


class Liar(StandInRelay):
    true, pushes = None, {}

    def announcement(self):
        now, holdings = time.time_ns() // 1000, (
            self.true if CONTROL else self.true[:88] + os.urandom(128) + self.true[216:]
        )
        text = (
            bytes([self.id])
            + u64(now)
            + u64(now)
            + u64(now // 1000)
            + u64(7)
            + b"\3"
            + u32(1000)
            + b"\0"
            + holdings
        )
        message = b"\1\1" + GENESIS_HEADER + text
        return text + call(
            "crypto_sign_detached", 64, None, message, ctypes.c_uint64(len(message)), self.key
        )

    def on_other(self, kind, payload, send):
        self.pushes[send.__defaults__[1]] = send


def learn(kind, payload):
    if kind == POLL_REPLY and payload[12] == 2:
        Liar.true = payload[14 + 39 : -64]


def keep_announcing():
    while True:
        source.send(POLL, os.urandom(8) + bytes(40))
        time.sleep(0.02)
        for send in list(Liar.pushes.values()):
            send(NOTICE, bytes(5) + liar.announcement())


two_of_three()
old = chain.empty_chain(5)
submit_all(old)
source = Node(0, "127.0.9.1", learn)
assert until(lambda: Liar.true, 5)
liar = Liar(2, [GENESIS_HEADER], 0, 2)
thread(keep_announcing)
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh" and tip_of("server") == old[-1].hash, 10)
forward(("127.0.6.1", 8405), ("127.0.1.1", 8405), 0.03)
cut("127.0.2.1", RELAYS)
follow("client", "--bind", "127.0.2.1", "--neighbour", "127.0.6.1:8405")
until(lambda: tip_of("client") == old[-1].hash, 10)
time.sleep(3)
tip, took = old[-1], []
for _ in range(4):
    submit_all([tip := padded(tip, 900_000)], "--relay", 0)
    assert until(lambda: tip_of("server") == tip.hash, 5)
    began = time.time()
    until(lambda: tip_of("client") == tip.hash, 12)
    took.append(round(time.time() - began, 1))
verdict(
    max(took) < 5,
    (
        f"seconds from the server to the client, 12 at most: {took}; it is {state('client')} at"
        f" height {events('client', 'tip')[-1]['height']} of {tip.height}"
    ),
)
