"""Sessions at a relay, for the scripts beside this file."""
import ctypes
import hashlib
import os
import re
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import tomllib

from kit import chain
from kit.harness import DIR, ROSTER, ready, relay, run, settings, sha2, start, until
from kit.meters import Follower
from kit.wire import (
    OFFER,
    POLL,
    POLL_REPLY,
    TO_CLIENT,
    UPLOAD,
    Session,
    call,
    payload_of,
    relay_address,
    relay_entry,
    siphash,
    thread,
    u16,
    u32,
    u64,
    udp,
)

NEVER = float("inf")


def start_network(relays: int = 2, pools: int = 2, chain_lines: str = "") -> list[subprocess.Popen]:
    assert (
        run(
            "tessera-lab",
            "init",
            "--dir",
            DIR / "net",
            "--relays",
            relays,
            "--chain",
            "regtest",
            "--pools",
            pools,
        ).returncode
        == 0
    )
    ROSTER.write_text(
        ROSTER.read_text().replace('preset = "regtest"', 'preset = "regtest"\n' + chain_lines)
    )
    started = [relay(i) for i in range(relays)]
    assert ready(relays=relays)
    return started


def pool_key(n: int) -> Path:
    return DIR / ("net/pool.key" if n == 0 else f"net/pool-{n}.key")


def pool_session(n: int, relay: int) -> Session:
    secret, theirs = ctypes.create_string_buffer(64), bytes.fromhex(relay_entry(relay)["key"])
    public = call(
        "crypto_sign_seed_keypair", 32, secret, bytes.fromhex(pool_key(n).read_text().split()[-1])
    )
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


def stray_header(n: int) -> bytes:
    """It has work, and its parent is unknown, like that of any header of another chain."""
    head = u32(4) + chain.sha(b"elsewhere") + chain.sha(u32(n)) + u32(chain.START) + u32(0x207FFFFF)
    return next(h for nonce in range(999) if sha2(h := head + u32(nonce))[31] < 0x7F)


class Port:
    """One UDP port of a pool's or a ticket's session. It polls, so its address stays proven."""

    made, bytes_sent = 0, 0

    def __init__(
        self,
        session: Session,
        relay: int,
        host: str = "127.0.50.1",
        on_datagram: Callable[[int, bytes], None] = lambda *_: None,
    ) -> None:
        Port.made += 1
        self.socket, self.session, self.on_datagram = (
            udp((host, 0)),
            Session(session.ticket, session.secret),
            on_datagram,
        )
        self.session.counter = (Port.made << 23) % 2**31
        self.socket.connect(relay_address(relay))
        thread(self.read)
        thread(self.poll)
        assert until(lambda: self.session.proof != bytes(4), 5)

    def send(self, kind: int, payload: bytes) -> None:
        Port.bytes_sent += 28 + self.socket.send(self.session.seal(kind, payload))

    def offer(self, info: bytes, data_follows: bool = False) -> None:
        self.send(OFFER, info + u64(0) + bytes([data_follows]) + u16(1))

    def push(self, header: bytes, offset: int, data: bytes) -> None:
        token = struct.unpack("<Q", siphash(self.session.secret, sha2(header)))[0] | 0xFFFF
        self.send(UPLOAD, bytes(4) + u64(token) + u32(offset) + u16(len(data)) + data)

    def poll(self) -> None:
        while True:
            self.send(POLL, os.urandom(8) + bytes(40))
            time.sleep(3)

    def read(self) -> None:
        while datagram := self.socket.recv(2000):
            if datagram[1] == POLL_REPLY | TO_CLIENT:
                self.session.proof = payload_of(datagram)[8:12]
            self.on_datagram(datagram[1] & 0x7F, payload_of(datagram))


def time_to_get_out(
    watcher: Follower, block: chain.Block, *flags: object, limit: int = 20, roster: Path = ROSTER
) -> float:
    """From the start of `submit` until `watcher` has the block."""
    (DIR / "block").write_bytes(block.raw)
    since = time.monotonic()
    sender = start(
        "submit",
        "tessera-client",
        "submit",
        "--roster",
        roster,
        "--timeout",
        limit,
        *flags,
        DIR / "block",
    )
    took = watcher.wait(block, since, limit)
    sender.kill()
    sender.wait()
    return round(took, 2)


def metric(relay: int, pattern: str) -> list[str]:
    address = tomllib.loads(settings(relay).read_text())["monitor"]
    return [
        line
        for line in subprocess.getoutput(f"curl -s http://{address}/metrics").split("\n")
        if re.search(pattern, line) and line[0] != "#"
    ]
