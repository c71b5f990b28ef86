"""Tessera's datagrams, for stand-in relays, serving clients and askers. Needs Debian's libsodium23.
"""
import contextlib
import ctypes
import hashlib
import heapq
import os
import re
import select
import signal
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

import tomllib

from kit import chain
from kit.harness import DIR, ROSTER, init, ready, relay, sha2, start

Address = tuple[str, int]
sodium = ctypes.CDLL("libsodium.so.23")
sodium.sodium_init()
HELLO, JOIN, COOKIE, DATA, GREET, GREETING = range(1, 7)
POLL, REQUEST, POLL_REPLY, WELCOME, NOTICE, OFFER, OFFER_STATUS, RECEIPT, UPLOAD = (
    0x10,
    0x11,
    0x12,
    0x13,
    0x28,
    0x29,
    0x2A,
    0x2B,
    0x2C,
)
ENLIST, CHALLENGE, ASK_ATTESTATION, ATTESTED, GET_CHAIN, CHAIN_ANCHOR, HEADERS = (
    0x30,
    0x31,
    0x34,
    0x35,
    0x36,
    0x37,
    0x23,
)
ARCHIVE_REQUEST, WATCH, WATCHING, TO_CLIENT = 0x26, 0x50, 0x51, 0x80
GENESIS_HEADER = (
    struct.pack("<I", 1)
    + bytes(32)
    + bytes.fromhex("4a5e1e4baab89f3a32518a88c31bc87f618f76673e2cc77ab2127b7afdeda33b")[::-1]
    + struct.pack("<III", 1296688602, 0x207FFFFF, 2)
)
u16, u32, u64 = (lambda n: struct.pack("<H", n)), chain.u32, chain.u64


def call(name: str, size: int, *args: object) -> bytes:
    out = ctypes.create_string_buffer(size)
    getattr(sodium, name)(out, *args)
    return out.raw


def until_refused(work: Callable[[], None]) -> Callable[[], None]:
    """The programs end before this one's threads do."""

    def quietly() -> None:
        with contextlib.suppress(ConnectionRefusedError):
            work()

    return quietly


def siphash(key: bytes, data: bytes) -> bytes:
    return call("crypto_shorthash", 8, data, ctypes.c_uint64(len(data)), key)


def thread(work: Callable[[], None]) -> None:
    threading.Thread(target=until_refused(work), daemon=True).start()


def work(n: int) -> bytes:
    return n.to_bytes(32, "little")


def endpoint(address: Address) -> bytes:
    return bytes(10) + b"\xff\xff" + socket.inet_aton(address[0]) + u16(address[1])


def payload_of(datagram: bytes) -> bytes:
    return datagram[24:-8]


def relay_entry(i: int) -> dict:
    return tomllib.loads(ROSTER.read_text())["relay"][i]


def relay_address(i: int) -> Address:
    host, port = relay_entry(i)["addresses"][0].split(":")
    return host, int(port)


def udp(address: Address) -> socket.socket:
    made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    made.bind(address)
    return made


def block_info(raw: bytes) -> bytes:
    edges = [len(raw) * i // 16 for i in range(17)]
    return (
        raw[:80]
        + u32(len(raw))
        + u32(0)
        + b"".join(chain.sha(raw[a:b])[:8] for a, b in zip(edges, edges[1:]))
    )


def ticket_pad(secret: bytes, ticket: bytes) -> bytes:
    return b"".join(
        siphash(secret, ticket[:8] + ticket[12:14] + ticket[8:12] + bytes(2) + bytes([half]))
        for half in (0, 1)
    )


class Session:
    """`ticket` is an id (8 bytes), a time of admission (4) and an epoch (2)."""

    def __init__(self, ticket: bytes, secret: bytes) -> None:
        self.ticket, self.secret, self.proof, self.counter = ticket, secret, bytes(4), 0

    def seal(self, kind: int, payload: bytes) -> bytes:
        self.counter += 1
        body = (
            bytes([1, kind])
            + self.ticket[12:14]
            + self.proof
            + self.ticket[:12]
            + u32(self.counter)
            + payload
        )
        return body + siphash(self.secret, body)


def join_session(shared: bytes, public: bytes) -> Session:
    words = hashlib.blake2b(b"tessera join" + public, key=shared, digest_size=24).digest()
    return Session(bytes([words[0] | 1]) + words[1:8] + bytes(6), words[8:])


class Node:
    """An ordinary ticket at a relay."""

    def __init__(
        self, relay: int, host: str, on_datagram: Callable[[int, bytes], None] = lambda *_: None
    ) -> None:
        self.socket, self.on_datagram = udp((host, 0)), on_datagram
        self.socket.connect(relay_address(relay))
        self.socket.settimeout(3)
        self.socket.send(bytes([1, HELLO]) + os.urandom(8) + bytes(22))
        cookie = self.socket.recv(2000)
        secret = os.urandom(32)
        public = call("crypto_scalarmult_base", 32, secret)
        theirs = call(
            "crypto_sign_ed25519_pk_to_curve25519", 32, bytes.fromhex(relay_entry(relay)["key"])
        )
        joining = join_session(call("crypto_scalarmult", 32, secret, theirs), public)
        self.socket.send(bytes([1, JOIN]) + cookie[14:16] + cookie[10:14] + public + bytes(32))
        welcome = payload_of(self.socket.recv(2000))
        self.session = Session(
            welcome[:14],
            bytes(a ^ b for a, b in zip(welcome[16:32], ticket_pad(joining.secret, welcome))),
        )
        self.session.proof = welcome[32:36]
        self.socket.settimeout(None)
        thread(self.read)
        thread(self.poll)

    def send(self, kind: int, payload: bytes) -> None:
        self.socket.send(self.session.seal(kind, payload))

    def poll(self) -> None:
        while True:
            self.send(POLL, os.urandom(8) + bytes(40))
            time.sleep(1)

    def read(self) -> None:
        while datagram := self.socket.recv(2000):
            if datagram[1] == POLL_REPLY | TO_CLIENT:
                self.session.proof = payload_of(datagram)[8:12]
            self.on_datagram(datagram[1] & 0x7F, payload_of(datagram))


class Server:
    """A serving port that answers greetings and polls, and leaves the rest to `on_message`."""

    SECRET = b"s" * 16

    def __init__(self, address: Address) -> None:
        self.socket, self.sessions = udp(address), dict[Address, Session]()
        thread(self.read)

    def on_message(self, sender: Address, kind: int, payload: bytes) -> None:
        pass

    def ask_to_be_listed(self, node: Node, answer: bytes = bytes(8)) -> None:
        node.send(ENLIST, endpoint(self.socket.getsockname()) + u32(200) + answer)

    def answer_challenge(self, datagram: bytes) -> None:
        self.ask_to_be_listed(self.nodes[datagram[8:16]], payload_of(datagram))

    def enlist(self, relays: int = 2) -> None:
        """For 100 s."""
        self.nodes = {
            node.session.ticket[:8]: node
            for i in range(relays)
            for node in [Node(i, self.socket.getsockname()[0])]
        }
        for node in self.nodes.values():
            self.ask_to_be_listed(node)

    def send(self, to: Address, kind: int, payload: bytes) -> None:
        self.socket.sendto(self.sessions[to].seal(kind | TO_CLIENT, payload), to)

    def read(self) -> None:
        while True:
            datagram, sender = self.socket.recvfrom(2000)
            if datagram[1] == GREET:
                self.socket.sendto(
                    bytes([1, GREETING]) + datagram[2:10] + self.SECRET + u16(1) + u32(200_000),
                    sender,
                )
                continue
            if datagram[1] == CHALLENGE | TO_CLIENT:
                self.answer_challenge(datagram)
                continue
            self.sessions.setdefault(sender, Session(datagram[8:20] + datagram[2:4], self.SECRET))
            if datagram[1] == WATCH:
                self.send(sender, WATCHING, payload_of(datagram)[:8])
            self.on_message(sender, datagram[1], payload_of(datagram))


class Asker:
    """A session at a serving port."""

    def __init__(self, host: str, server: Address) -> None:
        self.socket = udp((host, 0))
        self.socket.connect(server)
        self.socket.send(bytes([1, GREET]) + os.urandom(8) + bytes(22))
        greeting = self.socket.recv(2000)
        self.session = Session(os.urandom(8) + bytes(4) + greeting[26:28], greeting[10:26])

    def send(self, kind: int, payload: bytes) -> None:
        self.socket.send(self.session.seal(kind, payload))


def forward(front: Address, back: Address, seconds: float) -> None:
    """Passes datagrams between `front` and `back`, so many seconds late each way."""

    def loop() -> None:
        sockets, senders, queue, number = {}, {}, [], 0
        while True:
            for each in select.select(
                [door, *senders], [], [], max(queue[0][0] - time.time(), 0) if queue else 1
            )[0]:
                datagram, sender = each.recvfrom(2000)
                number += 1
                if each is door and sender not in sockets:
                    sockets[sender] = udp((sender[0], 0))
                    senders[sockets[sender]] = sender
                heapq.heappush(
                    queue,
                    (
                        time.time() + seconds,
                        number,
                        *((sockets[sender], back) if each is door else (door, senders[each])),
                        datagram,
                    ),
                )
            while queue and queue[0][0] <= time.time():
                _, _, out, to, datagram = heapq.heappop(queue)
                out.sendto(datagram, to)

    door = udp(front)
    thread(loop)


def roster_with(name: str, addresses: dict[int, Address]) -> Path:
    """A copy of the roster in which these relays have these addresses alone."""
    head, *entries = ROSTER.read_text().split("[[relay]]")
    for i, (host, port) in addresses.items():
        entries[i] = re.sub(r"(?m)^addresses = .*", f'addresses = ["{host}:{port}"]', entries[i])
    (DIR / name).write_text("[[relay]]".join([head, *entries]))
    return DIR / name


def cut_off(relays: int = 2) -> Path:
    """The roster of a client that no relay answers."""
    return roster_with("cut-off.toml", {i: ("127.99.0.1", 1000 + i) for i in range(relays)})


def follow(label: str, *flags: object, roster: Path = ROSTER) -> subprocess.Popen:
    return start(label, "tessera-client", "follow", "--roster", roster, *flags)


class StandInRelay:
    """Holds a relay's key, and announces `blocks[-1]` at the height and work that it is told to."""

    side_count = 0

    def on_other(self, kind: int, payload: bytes, send: Callable[[int, bytes], None]) -> None:
        pass

    def __init__(self, i: int, blocks: list[bytes], height: int, total_work: int) -> None:
        seed = bytes.fromhex((DIR / f"net/relay-{i}/relay.key").read_text().split()[-1])
        self.id, self.key, self.sessions = (
            i,
            ctypes.create_string_buffer(64),
            dict[bytes, Session](),
        )
        self.public = call("crypto_sign_seed_keypair", 32, self.key, seed)
        self.blocks, self.first_height, self.first_work = (
            blocks,
            height - len(blocks) + 1,
            total_work - 2 * (len(blocks) - 1),
        )
        self.socket = udp(relay_address(i))
        thread(self.read)

    def height(self) -> int:
        return self.first_height + len(self.blocks) - 1

    def at(self, height: int) -> bytes:
        return self.blocks[height - self.first_height]

    def announcement(self) -> bytes:
        now, relays = int(time.time() * 1000), ROSTER.read_text().count("[[relay]]")
        holdings = (
            block_info(self.blocks[-1])
            + u32(self.height())
            + work(self.first_work + 2 * (len(self.blocks) - 1))
            + u64(len(self.blocks))
            + u16(self.side_count)
            + b"\0"
        )
        text = (
            bytes([self.id])
            + u64(now)
            + u64(len(self.blocks))
            + u64(now)
            + u64(2**relays - 1)
            + bytes([relays])
            + u32(1000)
            + b"\0"
            + holdings
        )
        signed = b"\1\1" + GENESIS_HEADER + text
        return text + call(
            "crypto_sign_detached", 64, None, signed, ctypes.c_uint64(len(signed)), self.key
        )

    def anchor(self, asked: int, height: int) -> bytes:
        times = b"".join(
            self.at(h)[68:72] if h >= self.first_height else bytes(4)
            for h in range(height - 1, height - 11, -1)
        )
        return (
            u32(asked)
            + self.at(height)[:80]
            + work(self.first_work + 2 * (height - self.first_height))
            + u32(height)
            + u32(1296688602)
            + times
            + u32(0)
            + u32(1)
        )

    def pages(self, asked: int, below: int, top: int) -> list[bytes]:
        made, best = [], u32(0xFFFFFFFF)
        for first in range(below + 1, top + 1, 14):
            heights = range(first, min(first + 14, top + 1))
            made.append(
                u32(first if made else asked)
                + best
                + u32(heights.stop)
                + best
                + bytes([2 * (heights.stop > top), len(heights)])
                + b"".join(self.at(h)[:80] for h in heights)
            )
        return made

    def on_get_chain(
        self, asked: int, with_anchor: bool, send: Callable[[int, bytes], None]
    ) -> None:
        below = min(max(asked - 1, self.first_height), self.height())
        if with_anchor:
            send(CHAIN_ANCHOR, self.anchor(asked, below))
        for page in self.pages(asked, below, min(self.height(), below + 336)):
            send(HEADERS, page)

    def read(self) -> None:
        while True:
            datagram, sender = self.socket.recvfrom(2000)
            kind, payload, self.asker = datagram[1], payload_of(datagram), sender
            if kind == HELLO:
                self.socket.sendto(
                    bytes([1, COOKIE]) + datagram[2:10] + u32(7) + self.public[:2], sender
                )
            elif kind == JOIN:
                shared = call(
                    "crypto_scalarmult",
                    32,
                    call("crypto_sign_ed25519_sk_to_curve25519", 32, self.key),
                    datagram[8:40],
                )
                joining, ticket = join_session(shared, datagram[8:40]), Session(
                    os.urandom(8) + u32(1) + self.public[:2], os.urandom(16)
                )
                self.sessions[ticket.ticket[:8]] = ticket
                hidden = bytes(
                    a ^ b for a, b in zip(ticket.secret, ticket_pad(joining.secret, ticket.ticket))
                )
                self.socket.sendto(
                    joining.seal(WELCOME | TO_CLIENT, ticket.ticket + bytes(2) + hidden + u32(7)),
                    sender,
                )
            elif session := self.sessions.get(datagram[8:16]):

                def send(
                    kind: int, payload: bytes, session: Session = session, to: Address = sender
                ) -> None:
                    self.socket.sendto(session.seal(kind | TO_CLIENT, payload), to)

                if kind == POLL:
                    send(POLL_REPLY, payload[:8] + u32(7) + b"\2\0" + self.announcement())
                if kind == GET_CHAIN:
                    self.on_get_chain(struct.unpack("<I", payload[:4])[0], bool(payload[4]), send)
                self.on_other(kind, payload, send)
                raw = next((b for b in self.blocks[-3:] if sha2(b[:80]) == payload[:32]), None)
                if kind in (REQUEST, ARCHIVE_REQUEST) and raw:
                    self.socket.sendto(
                        bytes([1, DATA]) + bytes(4) + payload[32:40] + u32(0) + u16(len(raw)) + raw,
                        sender,
                    )


class Subscriber:
    """Collects ZeroMQ messages as (topic, body). Needs Debian's libzmq5."""

    def __init__(self, port: int) -> None:
        self.zmq, self.messages = ctypes.CDLL("libzmq.so.5"), list[tuple[str, bytes]]()
        self.zmq.zmq_ctx_new.restype = self.zmq.zmq_socket.restype = ctypes.c_void_p
        self.socket = ctypes.c_void_p(
            self.zmq.zmq_socket(ctypes.c_void_p(self.zmq.zmq_ctx_new()), 2)
        )
        self.zmq.zmq_setsockopt(self.socket, 6, b"", ctypes.c_size_t(0))
        self.zmq.zmq_connect(self.socket, f"tcp://127.0.0.1:{port}".encode())
        thread(self.read)

    def part(self) -> bytes:
        buffer = ctypes.create_string_buffer(4096)
        size = self.zmq.zmq_recv(self.socket, buffer, ctypes.c_size_t(4096), 0)
        return buffer.raw[:size]

    def read(self) -> None:
        while True:
            topic, body, _ = self.part(), self.part(), self.part()
            self.messages.append((topic.decode(), body))


def two_of_three() -> None:
    """Relays 0 and 1 run, and the address and key of relay 2 are free for a stand-in."""
    init(3)
    third = [relay(i) for i in range(3)][2]
    assert ready(relays=3)
    os.killpg(third.pid, signal.SIGKILL)
    third.wait()
    time.sleep(0.5)
