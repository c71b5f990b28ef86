"""Blocks of the `tessera` preset, with retargeting and work computed without the product's code.
Needs gcc and libssl-dev.
"""
import ctypes
import os
import re
import signal
import time
from dataclasses import dataclass

from kit.chain import Tx, merkle, outputs, run_of, sized, u32, u64, varint
from kit.harness import DIR, ROSTER, events, run, settings, sh, sha2, start

(DIR / "grind.c").write_text(
    """
#include <openssl/sha.h>
#include <string.h>
unsigned grind(unsigned char *h, const unsigned char *target) {
  SHA256_CTX first, c; unsigned char d[32];
  SHA256_Init(&first); SHA256_Update(&first, h, 64);
  for (unsigned n = 0;; ++n) {
    c = first; SHA256_Update(&c, h + 64, 12); SHA256_Update(&c, &n, 4); SHA256_Final(d, &c);
    SHA256_Init(&c); SHA256_Update(&c, d, 32); SHA256_Final(d, &c);
    int i = 31; while (i && d[i] == target[i]) --i;
    if (d[i] < target[i]) return n;
  }
}"""
)
sh(f"gcc -O2 -w -shared -fPIC -o {DIR}/grind.so {DIR}/grind.c -lcrypto")
_grind = ctypes.CDLL(str(DIR / "grind.so")).grind
LIMIT, PERIOD, PLANNED, T0 = 0x1F03FFFF, 2016, 2016 * 30, 1_700_000_000


def target(bits):
    return (bits & 0xFFFFFF) << 8 * ((bits >> 24) - 3)


def work(bits):
    return 2**256 // (target(bits) + 1)


def compact(t):
    size = (t.bit_length() + 8) // 8
    return size << 24 | t >> 8 * (size - 3)


@dataclass
class Block:
    hash: str
    height: int
    work: int
    time: int
    bits: int
    period_start: int
    raw: bytes = b""
    coinbase: Tx = None
    parent: object = None

    def __repr__(self):
        return f"<{self.height} {self.hash[-8:]}>"


ROOT = Block(
    sha2(u32(4) + bytes(32) + sha2(b"Tessera") + u32(T0) + u32(LIMIT) + u32(1445))[::-1].hex(),
    0,
    work(LIMIT),
    T0,
    LIMIT,
    T0,
)
KNOWN = {ROOT.hash: ROOT}


def due_bits(parent):
    if (parent.height + 1) % PERIOD:
        return parent.bits
    taken = min(max(parent.time - parent.period_start, PLANNED // 4), PLANNED * 4)
    return compact(min(target(parent.bits) * taken // PLANNED, target(LIMIT)))


def mine(parent, txs=(), tag=0, at=None, bits=None, size=None, reward=250_000_000):
    height, at, bits = parent.height + 1, at or parent.time + 1, bits or due_bits(parent)
    number = (
        bytes([0x50 + height])
        if height <= 16
        else sized(height.to_bytes((height.bit_length() + 8) // 8, "little"))
    )

    def coinbase(padding):
        outs = [outputs([reward])]
        if padding:
            outs.append(u64(0) + sized(b"\x6a" + bytes(padding)))
        if txs:
            outs.append(
                u64(0)
                + sized(
                    b"\x6a\x24\xaa\x21\xa9\xed"
                    + sha2(merkle([bytes(32)] + [sha2(t.raw) for t in txs]) + bytes(32))
                )
            )
        body = (
            b"\1"
            + bytes(32)
            + b"\xff" * 4
            + sized(number + bytes([1, tag]))
            + b"\xff" * 4
            + varint(len(outs))
            + b"".join(outs)
        )
        return Tx(
            sha2(u32(2) + body + u32(0)),
            u32(2) + (b"\0\1" + body + b"\1\x20" + bytes(32) if txs else body) + u32(0),
            [reward],
        )

    def body(first):
        return varint(len(txs) + 1) + b"".join(t.raw for t in [first, *txs])

    first = coinbase(0)
    if size:
        padding = size - 80 - len(body(first)) - 14
        first = coinbase(padding + size - 80 - len(body(coinbase(padding))))
    head = (
        u32(0x20000000)
        + bytes.fromhex(parent.hash)[::-1]
        + merkle([t.txid for t in [first, *txs]])
        + u32(at)
        + u32(bits)
    )
    header = head + u32(_grind(head, target(bits).to_bytes(32, "little")) & 0xFFFFFFFF)
    block = Block(
        sha2(header)[::-1].hex(),
        height,
        parent.work + work(bits),
        at,
        bits,
        at if height % PERIOD == 0 else parent.period_start,
        header + body(first),
        first,
        parent,
    )
    KNOWN[block.hash] = block
    return block


def grow(parent, count, **more):
    return run_of(count, parent, lambda last: mine(last, **more))


def init_preset(relays=2):
    assert (
        run(
            "tessera-lab",
            "init",
            "--dir",
            DIR / "net",
            "--relays",
            relays,
            "--chain",
            "tessera",
            "--pools",
            1,
        ).returncode
        == 0
    )


def give(blocks, *flags, timeout=60):
    """Runs `submit` with the blocks in order, as the pool."""
    (DIR / "raw").mkdir(exist_ok=True)
    for block in blocks:
        (DIR / "raw" / block.hash[-12:]).write_bytes(block.raw)
    flags = flags or ("--key", DIR / "net/pool.key")
    return run(
        "tessera-client",
        "submit",
        "--roster",
        ROSTER,
        "--timeout",
        timeout,
        *flags,
        *[b.hash[-12:] for b in blocks],
        cwd=DIR / "raw",
    )


def follow(label, *flags):
    return start(label, "tessera-client", "follow", "--roster", ROSTER, *flags)


def tip(label):
    return ([None] + [e["hash"] for e in events(label, "tip")])[-1]


def stop(process, how=signal.SIGTERM):
    os.killpg(process.pid, how)
    process.wait()
    time.sleep(0.5)


def relay_status(i):
    return run("tessera-relay", "status", "--config", settings(i)).stdout


def rivals():
    """Blocks 1 to 2,014, and two blocks at 2,015. After the first the difficulty stays; after the
    second it is fourfold.
    """
    base = grow(ROOT, 2014)
    return base, mine(base[-1], at=T0 + PLANNED), mine(base[-1], tag=1)


def without_relays():
    """The roster of a client that no relay answers."""
    text = re.sub(r', "\[::1\]:\d+"', "", ROSTER.read_text()).replace("127.0.0.1", "127.99.0.1")
    (DIR / "cut-off.toml").write_text(text)
    return DIR / "cut-off.toml"
