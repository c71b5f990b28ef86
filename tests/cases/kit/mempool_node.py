"""A stand-in node with a mempool, as a peer and by RPC. It follows Bitcoin Core's rule for its own
user's transactions: each stays `unbroadcast`, and would be announced again, until a peer asks for
it.
"""
import re
import struct
from urllib.request import urlopen

from kit.peer_node import PeerNode, count, items
from kit.pools import MiningNode

STRANGER = {"subver": "/Satoshi:29.0.0/", "relaytxes": True}


class MempoolNode(PeerNode):
    def __init__(self, port, peers=()):
        """`peers` are its lines of `getpeerinfo`, besides the bridge's."""
        super().__init__()
        self.mempool, self.unbroadcast = {}, set()
        node = self

        class Rpc(MiningNode):
            def answer(self, method, params):
                if method == "getpeerinfo":
                    return [{"subver": "/tessera-bridge/"}, *peers], None
                if method != "getrawtransaction":
                    return super().answer(method, params)
                raw = node.mempool.get(bytes.fromhex(params[0])[::-1])
                return (raw.hex(), None) if raw else (None, {"code": -5, "message": "Not found"})

        self.flags = Rpc(port).flags

    def broadcast(self, transactions):
        with self.lock:
            self.mempool.update({each.txid: each.raw for each in transactions})
            self.unbroadcast.update(each.txid for each in transactions)
            listed = b"".join(struct.pack("<I", 1) + each.txid for each in transactions)
            for link in self.links:
                self.send(link, "inv", count(len(transactions)) + listed)

    def handle(self, link, command, payload):
        for item in items(payload, 36) if command == "getdata" else ():
            if item[4:] in self.mempool:
                self.send(link, "tx", self.mempool[item[4:]])
                self.unbroadcast.discard(item[4:])
        super().handle(link, command, payload)


def metric(address, name):
    page = urlopen(f"http://{address}/metrics").read().decode()
    return sum(map(float, re.findall(rf"^tessera\S*{name}\S* (\S+)", page, re.M)))
