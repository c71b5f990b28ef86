"""Regtest blocks made without the product's code. Needs Debian's libsecp256k1-1."""
import ctypes
import hashlib
import struct
import time
from dataclasses import dataclass
from functools import cache

_secp = ctypes.CDLL("libsecp256k1.so.1")
_secp.secp256k1_context_create.restype = ctypes.c_void_p
_ctx = ctypes.c_void_p(_secp.secp256k1_context_create(0x301))
COIN = 10**8
START = int(time.time()) - 3000


def sha(b):
    return hashlib.sha256(b).digest()


def sha2(b):
    return sha(sha(b))


def u32(n):
    return struct.pack("<I", n)


def u64(n):
    return struct.pack("<Q", n)


def varint(n):
    return (
        bytes([n]) if n < 253 else b"\xfd" + struct.pack("<H", n) if n < 65536 else b"\xfe" + u32(n)
    )


def sized(b):
    return varint(len(b)) + b


@cache
def key(i):
    secret, point = sha(b"key%d" % i), ctypes.create_string_buffer(64)
    _secp.secp256k1_ec_pubkey_create(_ctx, point, secret)
    public, size = ctypes.create_string_buffer(33), ctypes.c_size_t(33)
    _secp.secp256k1_ec_pubkey_serialize(_ctx, public, ctypes.byref(size), point, 258)
    return secret, public.raw, hashlib.new("ripemd160", sha(public.raw)).digest()


def sign(digest, secret):
    raw, der, size = (
        ctypes.create_string_buffer(64),
        ctypes.create_string_buffer(72),
        ctypes.c_size_t(72),
    )
    _secp.secp256k1_ecdsa_sign(_ctx, raw, digest, secret, None, None)
    _secp.secp256k1_ecdsa_signature_serialize_der(_ctx, der, ctypes.byref(size), raw)
    return der.raw[: size.value]


@dataclass
class Tx:
    txid: bytes
    raw: bytes
    values: list

    def coin(self, n):
        return self.txid, n, self.values[n]


def outputs(values):
    return b"".join(u64(v) + sized(b"\0\x14" + key(0)[2]) for v in values)


def spend(coins, values, bad_signature=False):
    secret, public, keyhash = key(0)
    final, outs = b"\xff" * 4, outputs(values)
    shared = u32(2) + sha2(b"".join(t + u32(n) for t, n, _ in coins)) + sha2(final * len(coins))
    witness = b""
    for txid, n, value in coins:
        script = b"\x19\x76\xa9\x14" + keyhash + b"\x88\xac"
        digest = sha2(
            shared
            + txid
            + u32(n)
            + script
            + u64(value + bad_signature)
            + final
            + sha2(outs)
            + u32(0)
            + u32(1)
        )
        witness += b"\2" + sized(sign(digest, secret) + b"\1") + sized(public)
    body = (
        varint(len(coins))
        + b"".join(t + u32(n) + b"\0" + final for t, n, _ in coins)
        + varint(len(values))
        + outs
    )
    return Tx(sha2(u32(2) + body + u32(0)), u32(2) + b"\0\1" + body + witness + u32(0), values)


def merkle(level):
    while len(level) > 1:
        level = level + level[-1:] * (len(level) % 2)
        level = [sha2(a + b) for a, b in zip(level[::2], level[1::2])]
    return level[0]


@dataclass
class Block:
    hash: str
    height: int
    raw: bytes = b""
    coinbase: Tx = None


GENESIS = Block("0f9188f13cb7b2c71f2a335e3a4fc328bf5beb436012afca590b1a11466e2206", 0)


def mine(parent, txs=(), tag=0, extra_reward=0, enough_work=True):
    height = parent.height + 1
    reward = (50 * COIN >> height // 150) + extra_reward
    number = (
        bytes([0x50 + height])
        if height <= 16
        else sized(height.to_bytes((height.bit_length() + 8) // 8, "little"))
    )
    outs = b"\1" + outputs([reward])
    if txs:
        commitment = sha2(merkle([bytes(32)] + [sha2(t.raw) for t in txs]) + bytes(32))
        outs = b"\2" + outputs([reward]) + u64(0) + sized(b"\x6a\x24\xaa\x21\xa9\xed" + commitment)
    body = b"\1" + bytes(32) + b"\xff" * 4 + sized(number + bytes([1, tag])) + b"\xff" * 4 + outs
    raw = u32(2) + (b"\0\1" + body + b"\1\x20" + bytes(32) if txs else body) + u32(0)
    coinbase = Tx(sha2(u32(2) + body + u32(0)), raw, [reward])
    txs = [coinbase, *txs]
    start = (
        u32(0x20000003)
        + bytes.fromhex(parent.hash)[::-1]
        + merkle([t.txid for t in txs])
        + u32(START + height)
        + u32(0x207FFFFF)
    )
    header = next(
        h
        for n in range(999)
        if (top := sha2(h := start + u32(n))[31]) != 0x7F and (top < 0x7F) == enough_work
    )
    return Block(
        sha2(header)[::-1].hex(),
        height,
        header + varint(len(txs)) + b"".join(t.raw for t in txs),
        coinbase,
    )


def run_of(length, parent, child_of):
    """So many blocks above `parent`, each made from the one before."""
    made = [parent]
    for _ in range(length):
        made.append(child_of(made[-1]))
    return made[1:]


def empty_chain(length, parent=GENESIS, tag=0):
    return run_of(length, parent, lambda last: mine(last, tag=tag))
