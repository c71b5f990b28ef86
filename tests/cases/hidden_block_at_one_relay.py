#!/usr/bin/python3
"""A pool's block that only one relay has must reach the others, though that one serves it back.

The public address hears nothing, and reaches only relay 0, which passes nothing on to the mesh. The
hidden address reaches all three. --control leaves the mesh alone.
"""
import time

from kit import chain
from kit.bridges import call, cut, ports, relay_height, start_bridge
from kit.harness import CONTROL, DIR, init, output, ready, relay, sh, until, verdict

init(3)
for i in range(3):
    relay(i)
assert ready(relays=3)
start_bridge(
    "--key",
    DIR / "net/pool.key",
    "--rpc",
    8404,
    "--bind",
    "127.0.0.2",
    "--hidden-bind",
    "127.0.0.3",
)
time.sleep(4)
others = ", ".join(map(str, ports("addresses")[1:]))
sh(
    "nft 'add table ip h; add chain ip h in { type filter hook input priority 0; };"
    f" add rule ip h in ip saddr 127.0.0.2 udp dport {{ {others} }} drop;"
    " add rule ip h in ip daddr 127.0.0.2 drop'"
)
if not CONTROL:
    cut(ports("mesh_addresses")[0])
time.sleep(3)
(block,) = chain.empty_chain(1)
answer = call(8404, "submitblock", block.raw.hex())
everywhere = until(lambda: [relay_height(i) for i in range(3)] == [1, 1, 1], 10)
exposed = "exposed" in output("bridge")
verdict(everywhere and not exposed, f"{answer}; at every relay: {everywhere}; exposed: {exposed}")
