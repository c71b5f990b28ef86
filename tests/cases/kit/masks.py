"""A real relay behind a mask, which holds its key and can change what it tells clients."""
import ctypes
import hashlib
import heapq
import itertools
import select
import socket
import time

from kit.harness import DIR, init, ready, relay
from kit.meters import like_tessera
from kit.operators import add_setting
from kit.wire import (
    DATA,
    TO_CLIENT,
    Session,
    call,
    forward,
    payload_of,
    relay_address,
    roster_with,
    thread,
    ticket_pad,
    udp,
)


def is_here(client):
    """It is not on `other_host()`, whose address cannot be bound."""
    return not client[0].startswith("10.9.")


class Mask:
    """Passes everything, unless `from_client` or `to_client` return False."""

    def __init__(self, relay, door):
        self.relay, self.door, self.back = relay, udp(door), relay_address(relay)
        self.key = ctypes.create_string_buffer(64)
        seed = bytes.fromhex((DIR / f"net/relay-{relay}/relay.key").read_text().split()[-1])
        call("crypto_sign_seed_keypair", 32, self.key, seed)
        self.master = hashlib.blake2b(b"tessera tickets", key=self.key.raw, digest_size=16).digest()
        self.sessions, self.queue, self.numbers = {}, [], itertools.count()
        thread(self.work)

    def from_client(self, client, kind, payload):
        return True

    def to_client(self, client, kind, datagram):
        return True

    def later(self, seconds, datagram, client):
        heapq.heappush(
            self.queue, (time.monotonic() + seconds, next(self.numbers), datagram, client)
        )

    def say(self, client, kind, payload, seconds=0):
        self.later(seconds, self.sessions[client].seal(kind | TO_CLIENT, payload), client)

    def work(self):
        sockets, clients = {}, {}
        while True:
            wait = max(self.queue[0][0] - time.monotonic(), 0) if self.queue else 1
            for each in select.select([self.door, *clients], [], [], wait)[0]:
                datagram, sender = each.recvfrom(2000)
                if each is not self.door:
                    if self.to_client(clients[each], datagram[1] & 0x7F, datagram):
                        self.door.sendto(datagram, clients[each])
                    continue
                if sender not in sockets:
                    sockets[sender] = udp((sender[0] if is_here(sender) else "127.0.0.1", 0))
                    sockets[sender].setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
                    clients[sockets[sender]] = sender
                if datagram[1] > DATA:
                    ticket = datagram[8:20] + datagram[2:4]
                    if sender not in self.sessions or self.sessions[sender].ticket != ticket:
                        self.sessions[sender] = Session(ticket, ticket_pad(self.master, ticket))
                    if not self.from_client(sender, datagram[1], payload_of(datagram)):
                        continue
                sockets[sender].sendto(datagram, self.back)
            while self.queue and self.queue[0][0] <= time.monotonic():
                self.door.sendto(*heapq.heappop(self.queue)[2:])


def masked_network(count, mask, *terms):
    """So many relays. Returns the others' masks, and the roster of a client that is a round trip of
    60 ms from relay 0.
    """
    init(count)
    like_tessera()
    for i in range(count):
        add_setting(i, "serving_threads = 1\nvalidation_threads = 1")
        relay(i)
    assert ready(40, count)
    doors = {i: ("127.0.0.1", 7000 + i) for i in range(count)}
    forward(doors[0], relay_address(0), 0.03)
    return [mask(i, doors[i], *terms) for i in range(1, count)], roster_with("far.toml", doors)
