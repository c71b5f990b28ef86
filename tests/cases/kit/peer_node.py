"""A full node's side of the peer protocol, headers first, for one or more bridges. It trusts every
block.
"""
import socket
import struct
import threading

from kit.harness import GENESIS, sha2

MAGIC = bytes.fromhex("fabfb5da")


def count(n):
    return bytes([n]) if n < 253 else b"\xfd" + struct.pack("<H", n)


def items(payload, size):
    start = 3 if payload[0] == 253 else 1
    return [payload[i : i + size] for i in range(start, len(payload) - size + 1, size)]


class PeerNode:
    def __init__(self, follows=True):
        self.chain, self.bodies, self.links, self.heard, self.follows = (
            [bytes.fromhex(GENESIS)[::-1]],
            {},
            [],
            [],
            follows,
        )
        self.lock = threading.RLock()

    def tip(self):
        return self.chain[-1][::-1].hex()

    def send(self, link, command, payload=b""):
        with self.lock:
            link.sendall(
                MAGIC
                + command.encode().ljust(12, b"\0")
                + struct.pack("<I", len(payload))
                + sha2(payload)[:4]
                + payload
            )

    def ask(self, link, hashes):
        self.send(
            link,
            "getdata",
            count(len(hashes)) + b"".join(struct.pack("<I", 0x40000002) + h for h in hashes),
        )

    def take(self, raw):
        """Keeps a block, and moves to its branch if that is the longest."""
        with self.lock:
            self.bodies[block := sha2(raw[:80])] = raw
            branch = [block]
            while branch[-1] in self.bodies:
                branch.append(self.bodies[branch[-1]][4:36])
            if branch[-1] != self.chain[0] or len(branch) <= len(self.chain):
                return
            self.chain = branch[::-1]
            for link in self.links:
                self.send(link, "headers", b"\1" + raw[:80] + b"\0")

    def connect(self, port=8403):
        link = socket.create_connection(("127.0.0.1", port))
        self.send(
            link,
            "version",
            struct.pack("<iQq", 70016, 9, 0)
            + bytes(52)
            + b"stand-in"
            + b"\0"
            + struct.pack("<i?", len(self.chain) - 1, True),
        )
        threading.Thread(target=self.serve, args=[link], daemon=True).start()
        return link

    def serve(self, link):
        stream = link.makefile("rb")
        while len(frame := stream.read(24)) == 24:
            command, payload = frame[4:16].rstrip(b"\0").decode(), stream.read(
                struct.unpack("<I", frame[16:20])[0]
            )
            with self.lock:
                self.heard.append((command, payload))
                self.handle(link, command, payload)
        self.heard.append(("closed", b""))
        if link in self.links:
            self.links.remove(link)

    def handle(self, link, command, payload):
        if command == "version":
            self.send(link, "verack")
            self.send(link, "sendheaders")
        if command == "verack":
            self.links.append(link)
        if command == "ping":
            self.send(link, "pong", payload)
        if command == "block":
            self.take(payload)
        if command == "getheaders":
            start = next(
                (self.chain.index(h) for h in items(payload[4:-32], 32) if h in self.chain), 0
            )
            after = self.chain[start + 1 : start + 2001]
            self.send(
                link,
                "headers",
                count(len(after)) + b"".join(self.bodies[h][:80] + b"\0" for h in after),
            )
        if command == "getdata":
            for item in items(payload, 36):
                if item[4:] in self.bodies:
                    self.send(link, "block", self.bodies[item[4:]])
        if command == "inv" and self.follows:
            locator = self.chain[:-11:-1] + self.chain[:1]
            self.send(
                link,
                "getheaders",
                struct.pack("<I", 70016) + count(len(locator)) + b"".join(locator) + bytes(32),
            )
        if command == "headers" and self.follows:
            if wanted := [
                h for header in items(payload, 81) if (h := sha2(header[:80])) not in self.bodies
            ]:
                self.ask(link, wanted)
