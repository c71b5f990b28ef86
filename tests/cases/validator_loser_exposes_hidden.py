#!/usr/bin/python3
"""K33: a block does not leave from the hidden address if it got out already.

Each relay asks a real bcoin. With no fault at all, the pool's block comes second in a race.
Control: the relays use their built-in rules.
"""
import time

from kit import chain
from kit.bridges import call, node, save, start_bridge, tail, validate_by
from kit.harness import CONTROL, DIR, init, output, ready, relay, until, verdict

init()
if not CONTROL:
    for i in (0, 1):
        node(9100 + i)
        validate_by(i, 9100 + i)
relay(0)
relay(1)
assert ready(20)
base = chain.empty_chain(3)
assert save(base).returncode == 0
start_bridge(
    "--key",
    DIR / "net/pool.key",
    "--bind",
    "127.2.0.1",
    "--hidden-bind",
    "127.3.0.1",
    "--rpc",
    8404,
)
time.sleep(3)
assert save([chain.mine(base[-1], tag=1)]).returncode == 0
ours = chain.mine(base[-1], tag=2)
answer = call(8404, "submitblock", ours.raw.hex())
assert CONTROL or all(
    call(9100 + i, "getblockheader", ours.hash)["height"] == 4 for i in (0, 1)
)  # Both relays have shown it to their nodes.
exposed = until(lambda: "leaves from the hidden" in output("bridge"), 12)
verdict(not exposed, f"submitblock answered {answer!r}; {tail('bridge', 1)}")
