"""A follower's processor time for a block, on a line that brings each datagram by itself.

Nothing is sent ahead, so there is no forecast. See bench/client/run.
"""
import time
from pathlib import Path

from kit import chain
from kit.arrivals import Node, delays, two_relays
from kit.harness import DIR, until
from kit.meters import submit_all
from kit.neighbours import padded
from kit.wires import Wire, host_behind

BLOCKS, TRANSACTIONS, MBIT, DELAY, PERIOD = 8, 4000, 50, 0.03, 2
# By then a client holds as many blocks as it ever will, and its heap has stopped growing.
WARMING = 18


def used(node):
    """Milliseconds and wake-ups so far."""
    tasks = Path(f"/proc/{node.process.pid}/task").iterdir()
    rows = [(task / "schedstat").read_text().split() for task in tasks]
    return sum(int(row[0]) for row in rows) / 1e6, sum(int(row[2]) for row in rows)


def cost_of(blocks):
    """For each node, over a period that begins with each block. None stands for no block."""
    before = [used(node) for node in nodes]
    for block in blocks:
        began = time.monotonic()
        assert block is None or max(delays(nodes, block)) < 15
        time.sleep(max(began + PERIOD - time.monotonic(), 0))
    return [
        [(end - start) / len(blocks) for start, end in zip(its, used(node))]
        for its, node in zip(before, nodes)
    ]


two_relays()
blocks = chain.empty_chain(101)
txs = [chain.spend([blocks[0].coinbase.coin(0)], [1000] * 2 * TRANSACTIONS)]
coins = [txs[0].coin(n) for n in range(2 * TRANSACTIONS)]
blocks.append(chain.mine(blocks[-1], txs))
submit_all(blocks)
blocks, known = blocks[-1:], []
for _ in range(WARMING):
    blocks.append(padded(blocks[-1], 1_500_000))
for _ in range(BLOCKS):
    txs = [chain.spend(pair, [1000, 1000]) for pair in zip(coins[::2], coins[1::2])]
    coins = [each.coin(n) for each in txs for n in (0, 1)]
    known += [each for n, each in enumerate(txs) if n % 25]
    blocks.append(chain.mine(blocks[-1], txs))
(DIR / "known").write_text("".join(f"{each.raw.hex()}\n" for each in known))

kinds = {"mempool": ["--mempool", DIR / "known"], "none": []}
nodes = [
    Node("--state", DIR / kind, *flags, before=host_behind(n, Wire(MBIT, DELAY), Wire(MBIT, DELAY)))
    for n, (kind, flags) in enumerate(kinds.items())
]
assert until(lambda: all(node.at(blocks[0]) for node in nodes), 30)
for block in blocks[1:-BLOCKS]:
    delays(nodes, block)
time.sleep(PERIOD)
full, idle = cost_of(blocks[-BLOCKS:]), cost_of([None] * BLOCKS)
for kind, (ms, wakes), (idle_ms, idle_wakes) in zip(kinds, full, idle):
    print(
        f"{kind}: {ms - idle_ms:.1f} ms and {wakes - idle_wakes:.0f} wake-ups a block,"
        f" besides {idle_ms / PERIOD:.1f} ms and {idle_wakes / PERIOD:.0f} a second while idle"
    )
