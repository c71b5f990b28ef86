"""Scripted nodes behind bridges: a peer, an RPC port with pool software, or both."""
import hashlib
import http.client
import os
import queue
import socket
import struct
import threading
import time
from contextlib import suppress

from kit import chain
from kit.mempool_node import STRANGERS, entry_of
from kit.peer_node import MAGIC, items
from kit.pools import serve_rpc, template
from recorder.blocks import BLOCKS, FEE, NUMBER_OF, hash_of, lineage, transactions
from recorder.clients import NODE_PORT, PEER_PORT, RPC_PORT
from recorder.log import note, thread

TRANSACTION, BLOCK, WITH_WITNESS = 1, 2, 0x40000000
MEMPOOL = 250


def _commitment(raws):
    root = chain.merkle([bytes(32), *map(chain.sha2, raws)])
    return "6a24aa21a9ed" + chain.sha2(root + bytes(32)).hex()


def _listed(parts):
    return chain.varint(len(parts)) + b"".join(parts)


def _headers(blocks):
    return _listed([block.raw[:80] + b"\0" for block in blocks])


class Node:
    """Follows the longest branch of which it has every block."""

    def __init__(self, owner, tip):
        self.owner, self.best, self.moved = owner, tip, threading.Condition()
        self.whole, self.orphans = {block.hash for block in lineage(tip)}, set()

    def has(self, block):
        return block in self.whole or block in self.orphans

    def take(self, block):
        with self.moved:
            before = self.best
            self.orphans.add(block.hash)
            while linked := {h for h in self.orphans if BLOCKS[h].parent.hash in self.whole}:
                self.orphans -= linked
                self.whole |= linked
                self.best = max(self.best, *map(BLOCKS.get, linked), key=lambda b: b.height)
            if self.best is not before:
                note("node_tip", who=self.owner.name, hash=self.best.hash)
                self.on_tip()


class PeerNode(Node):
    """Syncs headers first, trusts each block, and announces the transactions that come next."""

    def __init__(self, owner, tip):
        super().__init__(owner, tip)
        self.out, self.asked, self.mempool = None, set(), {}

    def run(self):
        self.owner.enter()
        while True:
            with suppress(OSError), socket.create_connection(("127.0.0.1", PEER_PORT)) as link:
                self.converse(link)
            with self.moved:
                if self.out:
                    self.out.put(None)
                    self.out = None
                    note("node_link", who=self.owner.name, up=False)
            time.sleep(0.3)

    def converse(self, link):
        def write(out):
            with suppress(OSError):
                for data in iter(out.get, None):
                    link.sendall(data)

        with self.moved:
            self.out, self.asked = queue.Queue(), set()
            version = struct.pack("<iQq", 70016, 9, 0) + bytes(52) + os.urandom(8) + b"\0"
            self.send("version", version + struct.pack("<i?", self.best.height, True))
        thread(write, self.out)
        note("node_link", who=self.owner.name, up=True)
        stream = link.makefile("rb")
        while len(frame := stream.read(24)) == 24:
            size = int.from_bytes(frame[16:20], "little")
            if len(payload := stream.read(size)) == size:
                with self.moved:
                    self.handle(frame[4:16].rstrip(b"\0").decode(), payload)

    def send(self, command, payload=b""):
        if self.out:
            head = MAGIC + command.encode().ljust(12, b"\0") + chain.u32(len(payload))
            self.out.put(head + chain.sha2(payload)[:4] + payload)

    def on_tip(self):
        self.send("headers", _headers([self.best]))
        coming = transactions(self.best.used, 150)
        self.mempool.update((each.txid, each.raw) for each in coming)
        self.send("inv", _listed([chain.u32(TRANSACTION) + each.txid for each in coming]))

    def ask_headers(self):
        path = [bytes.fromhex(block.hash)[::-1] for block in lineage(self.best)]
        locator = path[:10] + [path[2**i] for i in range(4, 10) if 2**i < len(path)] + path[-1:]
        self.send("getheaders", chain.u32(70016) + _listed(locator) + bytes(32))

    def handle(self, command, payload):
        if command == "version":
            self.send("verack")
            self.send("sendheaders")
        elif command in ("verack", "inv"):
            self.ask_headers()
        elif command == "ping":
            self.send("pong", payload)
        elif command == "notfound":
            gone = [item[4:][::-1].hex() for item in items(payload, 36)]
            self.asked -= set(gone)
            note("node_notfound", who=self.owner.name, hashes=gone)
        elif command == "block":
            sha = hashlib.sha256(payload).hexdigest()
            note("node_block", who=self.owner.name, hash=hash_of(payload), sha=sha)
            self.take(BLOCKS[hash_of(payload)])
        elif command == "getheaders":
            path = lineage(self.best)[::-1]
            named = {each[::-1].hex() for each in items(payload[4:-32], 32)}
            start = max((block.height for block in path if block.hash in named), default=0)
            self.send("headers", _headers(path[start + 1 : start + 2001]))
        elif command == "getdata":
            for wanted in (item[4:] for item in items(payload, 36)):
                if wanted in self.mempool:
                    self.send("tx", self.mempool[wanted])
                elif self.has(wanted[::-1].hex()):
                    self.send("block", BLOCKS[wanted[::-1].hex()].raw)
        elif command == "headers" and payload[0]:
            self.on_headers([hash_of(header) for header in items(payload, 81)])

    def on_headers(self, hashes):
        note("node_headers", who=self.owner.name, hashes=hashes[-200:])
        parent = BLOCKS[hashes[0]].parent.hash
        if not self.has(parent) and parent not in self.asked:
            self.ask_headers()
        elif wanted := [each for each in hashes if not self.has(each) and each not in self.asked]:
            self.asked.update(wanted)
            kind = chain.u32(BLOCK | WITH_WITNESS)
            self.send("getdata", _listed([kind + bytes.fromhex(each)[::-1] for each in wanted]))


class RpcNode(Node):
    """Takes 0.3 s over the bridge's tip, which is the time that an instant template gains. A pool
    long-polls the bridge all the while."""

    def __init__(self, owner, tip):
        super().__init__(owner, tip)
        self.may_validate = threading.Event()
        self.may_validate.set()

    def on_tip(self):
        self.moved.notify_all()

    def run(self):
        self.owner.enter()
        serve_rpc(NODE_PORT, self.answer, takes_batches=True)
        while True:
            with suppress(OSError, http.client.HTTPException):
                self.poll()
            time.sleep(0.1)

    def poll(self):
        terms, asked = {}, time.time()
        while "height" in (job := template(RPC_PORT, **terms)):
            raws = [bytes.fromhex(each["data"]) for each in job["transactions"]]
            commits = job.get("default_witness_commitment") == _commitment(raws)
            job["transactions"] = [NUMBER_OF[each["txid"]] for each in job["transactions"]]
            note("template", who=self.owner.name, asked=asked, job=job, commits=commits)
            terms, asked = {"longpollid": job["longpollid"]}, time.time()

    def submit(self, block):
        note("node_block", who=self.owner.name, hash=block.hash)
        self.may_validate.wait()
        if block.hash in self.whole:
            return "duplicate"
        if block.parent.hash not in self.whole:
            return "prev-blk-not-found"
        if not block.valid:
            return "bad-txns"
        time.sleep(0.3 * (block.height >= BLOCKS.get(self.owner.tip, block).height))
        self.take(block)
        return None if self.best is block else "inconclusive"

    def template(self, terms):
        with self.moved:
            self.moved.wait_for(lambda: self.best.hash != terms.get("longpollid"))
            tip = self.best
        txs = transactions(tip.used, 20)
        return {
            "version": 0x20000000,
            "rules": ["!segwit"],
            "sigoplimit": 80_000,
            "weightlimit": 4_000_000,
            "previousblockhash": tip.hash,
            "longpollid": tip.hash,
            "height": tip.height + 1,
            "transactions": [
                {
                    "data": each.raw.hex(),
                    "txid": each.txid[::-1].hex(),
                    "hash": chain.sha2(each.raw)[::-1].hex(),
                    "fee": FEE,
                }
                for each in txs
            ],
            "default_witness_commitment": _commitment(each.raw for each in txs),
            "coinbasevalue": (50 * chain.COIN >> (tip.height + 1) // 150) + FEE * len(txs),
            "mintime": chain.START + tip.height - 4,
            "curtime": int(time.time()),
            "bits": "207fffff",
        }

    def look_up(self, method, txid, index=0, *_):
        number, mined = NUMBER_OF.get(txid), self.best.used
        if number is None or (number < mined) != (method == "gettxout"):
            return None, None if method == "gettxout" else {"code": -5, "message": "Not found"}
        [tx], fee = transactions(number, 1), FEE * bool(number) / chain.COIN
        if method == "gettxout":
            return {"value": tx.values[index] / chain.COIN, "confirmations": 1}, None
        if method == "getrawtransaction":
            return tx.raw.hex(), None
        return entry_of(tx.raw, fee), None

    def answer(self, method, params):
        if method == "submitblock":
            return self.submit(BLOCKS[hash_of(bytes.fromhex(params[0]))]), None
        if method == "getblocktemplate":
            return self.template(params[0]), None
        if method == "getbestblockhash":
            return self.best.hash, None
        if method == "getpeerinfo":
            return STRANGERS, None
        if method == "getblockheader" and params[0] in self.whole:
            block = BLOCKS[params[0]]
            return {"height": block.height, "previousblockhash": (block.parent or block).hash}, None
        if method == "getrawmempool":
            return [each.txid[::-1].hex() for each in transactions(self.best.used, MEMPOOL)], None
        if method in ("getmempoolentry", "getrawtransaction", "gettxout"):
            return self.look_up(method, *params)
        return None, {"code": -5 if method == "getblockheader" else -32601, "message": "Not found"}


class FullNode(PeerNode, RpcNode):
    """Only its transactions count as public, and so enter forecasts."""

    def on_tip(self):
        PeerNode.on_tip(self)
        RpcNode.on_tip(self)

    def run(self):
        thread(PeerNode.run, self)
        RpcNode.run(self)


def start_node(client, tip):
    kinds = {(True, False): PeerNode, (False, True): RpcNode, (True, True): FullNode}
    if kind := kinds.get(("node" in client.role, "templates" in client.role)):
        client.node = kind(client, tip)
        thread(client.node.run)
