"""A stand-in that holds a relay's key, and speaks on the mesh."""
import ctypes
import hashlib
import os
import re
import select
import time

from kit import operators
from kit.harness import DIR, ROSTER
from kit.wire import Session, call, forward, payload_of, relay_entry, thread, u32, u64, udp

HEARTBEAT, INQUIRY, TESTIMONY = 0x40, 0x41, 0x42


def mesh_address(i):
    host, port = relay_entry(i)["mesh_addresses"][0].split(":")
    return host, int(port)


def set_first_two_apart(relays):
    """Relays 0 and 1 are then a round trip of 40 ms apart."""
    operators.give_own_rosters(relays)
    for i, other in (0, 1), (1, 0):
        forward(("127.0.0.1", 7000 + other), mesh_address(other), 0.02)
        head, *entries = ROSTER.read_text().split("[[relay]]")
        line = f'mesh_addresses = ["127.0.0.1:{7000 + other}"]'
        entries[other] = re.sub("mesh_addresses = .*", line, entries[other])
        operators.own(i).write_text("[[relay]]".join([head, *entries]))


def peer_session(own, other):
    secret, theirs = ctypes.create_string_buffer(64), bytes.fromhex(relay_entry(other)["key"])
    seed = bytes.fromhex((DIR / f"net/relay-{own}/relay.key").read_text().split()[-1])
    public = call("crypto_sign_seed_keypair", 32, secret, seed)
    shared = call(
        "crypto_scalarmult",
        32,
        call("crypto_sign_ed25519_sk_to_curve25519", 32, secret),
        call("crypto_sign_ed25519_pk_to_curve25519", 32, theirs),
    )
    words = hashlib.blake2b(
        b"tessera member" + public + theirs, key=shared, digest_size=24
    ).digest()
    return Session(bytes([words[0] | 1]) + words[1:8] + bytes(6), words[8:])


class Peer:
    """Holds the key of relay `own`, and answers the heartbeats and inquiries of the others. Unless
    `holdings` is changed, it says that it holds what each of them does.
    """

    def __init__(self, own, others):
        self.socket = udp(mesh_address(own))
        self.sessions = {i: peer_session(own, i) for i in others}
        self.addresses = {i: mesh_address(i) for i in others}
        self.senders = {address: i for i, address in self.addresses.items()}
        self.beats = {}
        for session in self.sessions.values():
            session.counter = int.from_bytes(os.urandom(3), "little")
        thread(self.work)

    def holdings(self, theirs):
        return theirs

    def testimony(self):
        """Its tip and work."""
        return bytes(64)

    def on_message(self, sender, kind, payload):
        pass

    def on_beat(self, to):
        pass

    def send(self, to, kind, payload):
        self.socket.sendto(self.sessions[to].seal(kind, payload), self.addresses[to])

    def work(self):
        beat_at = 0
        while True:
            if select.select([self.socket], [], [], 0.02)[0]:
                datagram, address = self.socket.recvfrom(2000)
                if (sender := self.senders.get(address)) is not None:
                    self.take(sender, datagram[1], payload_of(datagram))
            if time.monotonic() >= beat_at:
                beat_at = time.monotonic() + 0.15
                for to, (came, theirs) in self.beats.items():
                    held = u32(min(int((time.monotonic() - came) * 1e6), 2**31))
                    stamp = u64(time.monotonic_ns() >> 8 << 8)
                    rest = u64(0) + self.holdings(theirs[28:])
                    self.send(to, HEARTBEAT, stamp + theirs[:8] + held + rest)
                    self.on_beat(to)

    def take(self, sender, kind, payload):
        if kind == HEARTBEAT:
            self.beats[sender] = time.monotonic(), payload
            self.sessions[sender].proof = payload[3:7]  # its stamp, shortened
        if kind == INQUIRY:
            self.send(sender, TESTIMONY, payload[:8] + b"\1" + self.testimony())
        self.on_message(sender, kind, payload)
