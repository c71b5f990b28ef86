#!/usr/bin/python3
"""With an external validator, a relay must serve only bytes that its node has validated (C12, B5).

On bcoin's regtest BIP 141 starts at height 432. Block 103 has a commitment and a spend. Without
witnesses it is valid, and the validating nodes have it so from their other peers. The same block
with its witnesses is invalid there: "unexpected-witness". The relays are given those bytes. They
must not serve them, and a bcoin behind a bridge must get the block once the true bytes are
given. With --control the validating nodes do not have the block beforehand.
"""
from kit.bridges import call, give, node, save, start_bridge, validate_by
from kit.chain import COIN, Block, empty_chain, mine, spend
from kit.harness import (
    CONTROL,
    DIR,
    NEVER,
    ROSTER,
    init,
    output,
    ready,
    relay,
    sha2,
    start,
    until,
    verdict,
)

init(witness_time=NEVER)
for i in range(2):
    node(9000 + i)
    validate_by(i, 9000 + i)
    relay(i)
assert ready()
main = empty_chain(102)
assert save(main).returncode == 0
start_bridge()
node(9002, 8403)
assert until(lambda: call(9002, "getblockcount") == 102, 20)
start("follower", "tessera-client", "follow", "--roster", ROSTER, "--blocks", DIR / "blocks")

payment = spend([main[0].coinbase.coin(0)], [COIN])
bad = mine(main[-1], [payment])


def bare(tx, witness_bytes):
    return tx.raw[:4] + tx.raw[6 : -4 - witness_bytes] + tx.raw[-4:]


good = Block(
    bad.hash,
    bad.height,
    bad.raw[:81] + bare(bad.coinbase, 34) + bare(payment, len(payment.raw) - 84),
)
assert sha2(good.raw[-82:]) == payment.txid
judge = node(9003)
give(9003, main)
opinions = call(9003, "submitblock", bad.raw.hex()), call(9003, "submitblock", good.raw.hex())
assert opinions == ("rejected: unexpected-witness", None), opinions

if not CONTROL:
    give(9000, [good])
    give(9001, [good])
first = save([bad], timeout=8)
second = save([good], timeout=8)
reached = until(lambda: call(9002, "getblockcount") == 103, 15)
served = [file.read_bytes() for file in (DIR / "blocks").rglob(f"*{bad.hash}*")]
complaints = [
    line for line in output("node-9002").splitlines() if "witness" in line or "Ban" in line
][:3]
verdict(
    bad.raw not in served and reached,
    (
        f"submit of the invalid bytes: exit {first.returncode}, {first.stdout.split(': ', 1)[-1]};"
        f" a client got them: {bad.raw in served}; the node behind the bridge is at"
        f" {call(9002, 'getblockcount')} of 103, with {call(9002, 'getconnectioncount')} peers;"
        f" {complaints}"
    ),
)
