"""Silent cuts between loopback addresses, and a few shorthands. The relays are at 127.0.0.1."""
import json
import os
import struct

from kit import chain
from kit.harness import events, init, ready, relay, run, sh, sha2
from kit.meters import coinbase_block
from kit.wire import DATA, POLL_REPLY, REQUEST, Node, Server, block_info, u16, u32

RELAYS = "127.0.0.1"
sh(
    "nft 'add table ip t; add set ip t cuts { type ipv4_addr . ipv4_addr; }; add chain ip t in {"
    " type filter hook input priority 0; }; add rule ip t in meta l4proto udp ip saddr . ip daddr"
    " @cuts drop'"
)


def cut(a, b):
    sh(f"nft add element ip t cuts '{{ {a} . {b}, {b} . {a} }}'")


def heal():
    sh("nft flush set ip t cuts")


def relays(count=2):
    init(count)
    started = [relay(i) for i in range(count)]
    assert ready(20, count)
    return started


def hashes(label, kind):
    return [e["hash"] for e in events(label, kind)]


def tip_of(label):
    return ([None] + hashes(label, "tip"))[-1]


def stop(process):
    process.terminate()
    process.wait()


def status(directory):
    return json.loads(
        run("tessera-client", "status", "--state", directory, "--json").stdout or "{}"
    )


def padded(parent, size, tag=0):
    """A block of about so many bytes."""
    return coinbase_block(parent, chain.u64(0) + chain.sized(b"\x6a" + os.urandom(size)), 1, tag)


def uncut(a, b):
    sh(f"nft delete element ip t cuts '{{ {a} . {b}, {b} . {a} }}'")


DESCRIBE, DESCRIPTION, HAVE = 0x24, 0x25, 0x52


def send_ranges(request, body, send, below=1 << 32):
    """Answers a request for a body with `send(payload)`, but only up to an offset."""
    if request[40] != 0:
        return
    pieces = [
        (at, body[at : min(at + 1180, end, below)])
        for i in range(request[44])
        for begin, end in [struct.unpack_from("<II", request, 45 + 8 * i)]
        for at in range(begin, min(end, below, len(body)), 1180)
    ]
    for left, (at, piece) in zip(range(len(pieces) - 1, -1, -1), pieces):
        send(bytes([0, min(left, 255), 0, 0]) + request[32:40] + u32(at) + u16(len(piece)) + piece)


class Forger(Server):
    """A neighbour that passes on relay 0's true announcements, but describes and serves a body of
    its own under the header.
    """

    def __init__(self, address):
        self.body, self.height, self.below, self.told = b"", 0, 1 << 32, None
        super().__init__(address)
        Node(0, address[0], self.on_relay)

    def on_relay(self, kind, payload):
        if kind != POLL_REPLY or payload[12] != 2 or not self.body:
            return
        if self.body[:80] not in payload and sha2(self.body[:80]) not in payload:
            return
        for watcher in list(self.sessions):
            self.send(watcher, HAVE, u16(0) + u16(0) + b"\0" + payload[14:])

    def on_message(self, sender, kind, payload):
        self.serve(self.body, self.height, sender, kind, payload)

    def serve(self, body, height, sender, kind, payload):
        if not body or sha2(body[:80]) not in payload:
            return
        if kind == DESCRIBE:
            self.send(
                sender,
                DESCRIPTION,
                sha2(body[:80]) + b"\1" + u32(height) + block_info(body),
            )
        if kind == REQUEST:
            send_ranges(
                payload,
                body,
                lambda data: self.socket.sendto(bytes([1, DATA]) + data, sender),
                self.below,
            )


def stripped(block, spend):
    """A block with one spend of one coin, without its witnesses."""
    coinbase = block.coinbase.raw[:4] + block.coinbase.raw[6:-38] + block.coinbase.raw[-4:]
    return (
        block.raw[:81]
        + coinbase
        + spend.raw[:4]
        + spend.raw[6 : 6 + 1 + 41 + 1 + 31]
        + spend.raw[-4:]
    )
