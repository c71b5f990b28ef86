"""A relay's external validator. It answers as Bitcoin Core does, but judges side blocks too."""
import random
import time

from kit.mock_node import MockNode
from recorder.blocks import BLOCKS, GENESIS, hash_of, lineage
from recorder.log import thread

LONGEST_S = 0.08


class Validator(MockNode):
    def __init__(self, relay):
        self.best, self.judged, self.asked = GENESIS, {GENESIS.hash}, GENESIS
        relay.enter()
        super().__init__(relay.number)

    def submit(self, raw):
        block = BLOCKS[hash_of(raw)]
        if block.parent.hash not in self.judged:
            return "prev-blk-not-found"
        if raw != block.raw:
            return "bad-witness-merkle-match"
        if block.hash in self.judged:
            return "duplicate" if block.valid else "duplicate-invalid"
        time.sleep(random.uniform(0, LONGEST_S) * (block.used - block.parent.used > 2))
        self.judged.add(block.hash)
        if block.valid and block.height > self.best.height:
            self.best = block
            return None
        return "inconclusive" if block.valid else "bad-txns-inputs-missingorspent"

    def answer(self, method, params):
        if method == "submitblock":
            return self.submit(bytes.fromhex(params[0])), None
        if method == "getbestblockhash":
            return self.best.hash, None
        if method == "getblockhash" and params[0] <= self.best.height:
            return lineage(self.best)[-1 - params[0]].hash, None
        if method == "getblockheader" and params[0] in self.judged:
            self.asked = block = BLOCKS[params[0]]
            return {"height": block.height, "confirmations": -1}, None
        if method == "getchaintips":
            status = "valid-fork" if self.asked.valid else "invalid"
            tips = {self.asked.hash: status, self.best.hash: "active"}
            return [{"hash": tip, "status": status} for tip, status in tips.items()], None
        return None, {"code": -5 if method.startswith("getblock") else -32601, "message": "No"}


def start_validator(relay):
    thread(Validator, relay).join()
