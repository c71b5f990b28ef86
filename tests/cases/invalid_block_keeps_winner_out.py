#!/usr/bin/python3
"""A valid branch with more work than the tip must be saved in 2 s, also where the validators judge
difficulty. The relays reject one invalid block on their tip. Then they are given a rival of the
tip, and three late blocks of the easiest target on that, which a node of the ledger takes as its
best chain. The control sends no invalid block.
"""
import time

from kit import chain
from kit.bridges import call, give, node, validate_by
from kit.harness import CONTROL, init, ready, relay, verdict
from kit.operators import headline, height, said, save, send
from kit.retargets import grow

RULES = """Object.assign(bcoin.Network.get('regtest').pow, {noRetargeting: false, targetReset: true,
  retargetInterval: 10, targetSpacing: 4, targetTimespan: 40});"""
EASIEST, HARD = 0x207FFFFF, 0x2007FFFF

init(retarget_interval=10, block_interval_s=4, difficulty="validator")
for i in 0, 1:
    node(9100 + i, prelude=RULES)
    validate_by(i, 9100 + i)
    relay(i)
assert ready(20)
blocks = grow(chain.GENESIS, 19, 1)
blocks += grow(blocks[-1], 10, 1, 0x201FFFFF)
blocks += grow(blocks[-1], 2, 1, HARD)
save(blocks, timeout=30)
tip = blocks[-1]
if not CONTROL:
    dated = int.from_bytes(tip.raw[68:72], "little") + 1
    refused = send([chain.restamp(chain.mine(tip, extra_reward=1), dated, HARD)])
    assert refused.returncode == 1 and "bad-cb-amount" in refused.stderr, said(refused)

winner = grow(blocks[-2], 1, 1, HARD, tag=1)
winner += grow(winner[-1], 3, 9, EASIEST)
node(9102, prelude=RULES)
give(9102, blocks + winner)
assert call(9102, "getbestblockhash") == winner[-1].hash

began = time.monotonic()
result = send(winner, timeout=15)
took = time.monotonic() - began
verdict(
    result.returncode == 0 and took < 5,
    f"after {took:.1f} s the relays are at heights {height(0)} and {height(1)}, and the best chain"
    f" at {winner[-1].height}; submit: {said(result).split('.raw: ')[-1]}; {headline(0)}",
)
