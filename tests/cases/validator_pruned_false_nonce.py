#!/usr/bin/python3
"""A relay whose node has pruned a block must not serve a body that honest peers outvote (P5).

The chain is from before BIP 141. Relay 1 holds two blocks with a nonce added, and relays 2 and 3
hold their true bytes. Relay 0 catches up on the first beside relay 1 alone, and on the second with
all up. It must serve the second truly, and with --both also the first. With --control nobody lies.
"""
# Variant: --both
import sys

from kit.chain import Block, empty_chain, mine
from kit.harness import CONTROL, DIR, NEVER, ROSTER, init, ready, relay, start, until, verdict
from kit.mock_node import PruningNode
from kit.operators import headline, height, is_ready, save, send, stop


class OnlyACommitment(list):
    def __bool__(self):
        return True


def plant(parent):
    false = mine(parent, OnlyACommitment())
    tx = false.coinbase.raw
    true = Block(false.hash, false.height, false.raw[:81] + tx[:4] + tx[6:-38] + tx[-4:])
    for i in (1, 2, 3):
        block = false if i == 1 and not CONTROL else true
        nodes[i].copy = block.raw
        alone = relay(i)
        assert until(lambda: height(i) == block.height or not send([block], timeout=1), 20)
        stop(alone)
    nodes[0].chain.append(true.hash)
    return true


BOTH = "--both" in sys.argv
init(4, witness_time=NEVER)
nodes = [PruningNode(i) for i in range(4)]
running = [relay(i) for i in range(4)]
assert ready(20, 4)
save(main := empty_chain(3))
assert until(lambda: all(height(i) == 3 for i in range(4)), 10)
for process in running:
    stop(process)

first = plant(main[-1])
running = [relay(0), relay(1)]
until(lambda: height(0) == 4, 10)
for process in running:
    stop(process)

second = plant(first)
running = [relay(i) for i in (1, 2, 3)]
assert until(lambda: all(map(is_ready, (1, 2, 3))), 20)
relay(0)
assert until(lambda: height(0) == 5 and is_ready(0), 20), headline(0)
for process in running:
    stop(process)

flags = "--history", 2, "--blocks", DIR / "blocks"
start("follower", "tessera-client", "follow", "--roster", ROSTER, *flags)
files = {DIR / f"blocks/{each.hash}.raw": each for each in ([first, second] if BOTH else [second])}
assert until(lambda: all(file.exists() for file in files), 20)
wrong = [block.height for file, block in files.items() if file.read_bytes() != block.raw]
verdict(not wrong, f"relay 0 serves false bodies at the heights {wrong}")
