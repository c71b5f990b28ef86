#!/usr/bin/python3
"""Someone who can only read a client's datagrams, and send copies from its own address, must not
cut that client off.

The path between a `follow` and the relays takes 10 ms each way, and loses and changes nothing.
Once the client is admitted, a third host sends each relay a copy of every datagram at once,
behind a `carried` head that names the client and has no valid voucher. With `--control` the
copies have no such head.
"""
import heapq
import os
import select
import time

from kit import chain
from kit.harness import CONTROL, until, verdict
from kit.meters import Follower, coinbase_block, submit_all
from kit.sessions import metric, start_network
from kit.wire import Address, endpoint, relay_address, roster_with, thread, u64, udp


CARRIED, DELAY, copying = 0x70, 0.01, False


def path(number: int, front: Address) -> None:
    door, out, third, back = (
        udp(front),
        udp(("127.0.60.1", 0)),
        udp(("127.0.70.1", 0)),
        relay_address(number),
    )
    queue, client, count = [], None, 0
    while True:
        for each in select.select(
            [door, out], [], [], max(queue[0][0] - time.monotonic(), 0) if queue else 1
        )[0]:
            datagram, sender = each.recvfrom(2000)
            count += 1
            if each is door:
                client = sender
            heapq.heappush(
                queue,
                (
                    time.monotonic() + DELAY,
                    count,
                    *((out, back) if each is door else (door, client)),
                    datagram,
                ),
            )
            head = (
                b""
                if CONTROL
                else bytes([1, CARRIED, number, 1])
                + endpoint(out.getsockname())
                + bytes(2)
                + os.urandom(8)
            )
            if each is door and copying:
                third.sendto(head + datagram, back)
        while queue and queue[0][0] <= time.monotonic():
            _, _, by, to, datagram = heapq.heappop(queue)
            by.sendto(datagram, to)


start_network()
made = chain.empty_chain(10)
submit_all(made)
fronts = {i: ("127.0.61.1", 9000 + i) for i in range(2)}
for i, front in fronts.items():
    thread(lambda i=i, front=front: path(i, front))
client = Follower(roster=roster_with("far.toml", fronts))
assert until(lambda: client.states and client.states[-1][1] == "fresh", 10)
copying = True
time.sleep(2)
block = coinbase_block(made[-1], u64(0) + chain.sized(b"\x6a" + os.urandom(500_000)), 1)
submit_all([block])
took = client.wait(block, time.monotonic(), 20)
verdict(
    took < 5 and client.states[-1][1] == "fresh",
    (
        f"the admitted client had the block after {took:.2f} s (5 allowed; inf: not in 20 s), and"
        f" is {client.states[-1][1]}."
        f" {[line for line in metric(0, 'drops_total') if not line.endswith(' 0')]}"
    ),
)
