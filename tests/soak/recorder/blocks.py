"""All blocks of a run. Each takes the next transactions of one stream, so any branch is valid."""
import collections
import hashlib
import threading

from kit import chain
from recorder.log import note

BASE_HEIGHT, MATURE = 110, 102
FLAWS = "signature", "double-spend", "missing-coin", "reward"
FEE = 13
_WIDTH = 64  # So many chains of spends run side by side.

BLOCKS, _STREAM, _CHILDREN, _LOCK = {}, [], collections.Counter(), threading.RLock()
NUMBER_OF = {}  # A transaction's place in the stream, by its id as nodes show it.


def _keep(block, parent, used, valid):
    block.parent, block.used, block.valid = parent, used, valid
    BLOCKS[block.hash] = block
    return block


GENESIS = _keep(chain.GENESIS, None, 0, True)


def _reward(height):
    return list(BLOCKS.values())[height].coinbase.coin(0)


def transactions(start, count):
    with _LOCK:
        while (n := len(_STREAM)) < start + count:
            if n == 0:
                _STREAM.append(chain.spend([_reward(1)], [_reward(1)[2] // _WIDTH] * _WIDTH))
            else:
                coin = _STREAM[0].coin(n - 1) if n <= _WIDTH else _STREAM[n - _WIDTH].coin(0)
                _STREAM.append(chain.spend([coin], [coin[2] - FEE - 7] + [1] * 7))
            NUMBER_OF[_STREAM[n].txid[::-1].hex()] = n
        return _STREAM[start : start + count]


def _flawed(flaw):
    if flaw == "signature":
        return [chain.spend([_reward(2)], [5], bad_signature=True)]
    if flaw == "double-spend":
        return [chain.spend([_reward(2)], [value]) for value in (5, 6)]
    return [chain.spend([(bytes([7]) * 32, 0, 9)], [5])] if flaw == "missing-coin" else []


def make(parent, count=0, flaw=None):
    with _LOCK:
        txs = transactions(parent.used, count if parent.height >= MATURE else 0)
        _CHILDREN[parent.hash] += 1
        tag, extra = _CHILDREN[parent.hash] % 256, chain.COIN * (flaw == "reward")
        block = chain.mine(parent, txs + _flawed(flaw), tag, extra)
        _keep(block, parent, parent.used + len(txs), parent.valid and not flaw)
    facts = {"height": block.height, "valid": block.valid, "size": len(block.raw)}
    facts["used"] = block.used
    sha = hashlib.sha256(block.raw).hexdigest()
    note("mined", hash=block.hash, parent=parent.hash, sha=sha, **facts)
    return block


def branch(parent, length, count=0):
    return chain.run_of(length, parent, lambda last: make(last, count))


def lineage(block):
    """It and its ancestors, down to the genesis block."""
    found = []
    while block:
        found.append(block)
        block = block.parent
    return found


def hash_of(header):
    return chain.sha2(header[:80])[::-1].hex()
