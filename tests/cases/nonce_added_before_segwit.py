#!/usr/bin/python3
"""`submitblock` at the bridge must not turn a block that its node accepts into one that it rejects
(K20).

On the regtest preset with bcoin, BIP 141 starts at height 432. A block at height 1 with a
commitment and no witnesses is valid. bcoin takes it as it is. Through the bridge it must reach
the node too. With --control the block has no commitment.
"""
from kit.bridges import FIRST, call, node, node_rpc, relay_height, start_bridge, validate_by
from kit.chain import COIN, mine, outputs, sized, u32, u64
from kit.harness import CONTROL, DIR, NEVER, init, ready, relay, sha2, until, verdict

init(witness_time=NEVER)
for i in range(2):
    node(9000 + i)
    validate_by(i, 9000 + i)
    relay(i)
assert ready()
start_bridge("--key", DIR / "net/pool.key", "--rpc", 8404, *node_rpc(9002))
node(9002, 8403)
node(9003)
raw = mine(FIRST).raw
if not CONTROL:
    outs = (
        b"\2" + outputs([50 * COIN]) + u64(0) + sized(b"\x6a\x24\xaa\x21\xa9\xed" + sha2(bytes(64)))
    )
    coinbase = (
        u32(2) + b"\1" + bytes(32) + b"\xff" * 4 + sized(b"\x51\1\0") + b"\xff" * 4 + outs + u32(0)
    )
    raw = (
        next(
            h
            for n in range(999)
            if sha2(h := raw[:36] + sha2(coinbase) + raw[68:76] + u32(n))[31] < 0x7F
        )
        + b"\1"
        + coinbase
    )
assert call(9003, "submitblock", raw.hex()) is None and call(9003, "getblockcount") == 1
answer = call(8404, "submitblock", raw.hex())
got = until(lambda: call(9002, "getblockcount") == relay_height(0) == 1, 10)
verdict(
    got and answer is None,
    (
        f"a bcoin of its own accepts it; the bridge says {answer!r}; its node is at"
        f" {call(9002, 'getblockcount')}, the relays at {relay_height(0)}"
    ),
)
