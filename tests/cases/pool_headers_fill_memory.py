#!/usr/bin/python3
"""Offers of old, cheap headers must not make a relay's memory grow without bound, nor slow it down
for everyone.

On a chain of 200 blocks, one pool offers a million different children of the genesis block. They
need only the chain's easiest target, whatever the difficulty is now, and no body. A node then
asks for the headers from height 1, 100 times a second, while a valid block is submitted. With
`--control` a node makes the offers.
"""
import socket
import time

from kit import chain
from kit.harness import CONTROL, GENESIS, sha2, until, verdict
from kit.meters import Follower, child, cpu, mb, submit_all
from kit.sessions import Port, pool_key, pool_session, start_network, time_to_get_out
from kit.wire import Node, roster_with, thread, u32


OFFERS = 1_000_000
slow = child(start_network()[0], "tessera-slow")
made = chain.empty_chain(201)
submit_all(made[:200])
time.sleep(1)
before = mb(slow)
port = Port(Node(0, "127.0.50.1").session if CONTROL else pool_session(1, 0), 0)
port.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
start_of, sizes, end = u32(4) + bytes.fromhex(GENESIS)[::-1], [], time.monotonic() + 70
rest, tail = u32(chain.START) + u32(0x207FFFFF) + u32(0), u32(200) + bytes(132)
headers = (
    h for n in range(4 * OFFERS) if sha2(h := start_of + n.to_bytes(32, "little") + rest)[31] < 0x7F
)
for n, header in zip(range(1, OFFERS + 1), headers):
    port.offer(header + tail)
    if n % (OFFERS // 4) == 0:
        sizes.append(mb(slow) - before)
    if time.monotonic() > end:
        break
time.sleep(5)
grown = mb(slow) - before


def keep_asking(asker: Node) -> None:
    while True:
        asker.send(0x22, u32(1) + u32(0))
        time.sleep(0.01)


watcher = Follower(roster=roster_with("one.toml", {1: ("127.99.0.1", 1000)}))
until(lambda: watcher.seen, 8)
thread(lambda: keep_asking(Node(0, "127.0.51.1")))
time.sleep(3)
used, began = cpu(slow), time.monotonic()
took = time_to_get_out(watcher, made[200], "--key", pool_key(0), limit=15)
time.sleep(1)
verdict(
    grown < 100 and took < 5,
    (
        f"the slow path grew by {grown} MB ({sizes} after each quarter). A client of that relay"
        f" then had a new block after {took} s; the slow path used"
        f" {(cpu(slow) - used) / (time.monotonic() - began):.0%} of a core. States:"
        f" {[state for _, state in watcher.states]}"
    ),
)
