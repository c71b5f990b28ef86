#!/usr/bin/python3
"""K33: a block does not leave from the hidden address if it got out already.

Each relay asks a real bcoin. With no fault at all, the pool's block comes second in a race.
With WAY=relay the public address reaches only one relay, and with WAY=neighbour only a server.
Control: the relays use their built-in rules.
"""
# Variant: WAY=relay
# Variant: WAY=neighbour
import os
import time

from kit import chain, neighbours
from kit.bridges import call, node, ports, save, start_bridge, tail, validate_by
from kit.harness import CONTROL, DIR, init, output, ready, relay, sh, until, verdict
from kit.wire import follow

WAY = os.environ.get("WAY")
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
flags: tuple[str, ...] = ()
if WAY == "relay":
    sh(f"nft add rule ip t in ip saddr 127.2.0.1 udp dport {ports('addresses')[1]} drop")
if WAY == "neighbour":
    follow("server", "--bind", "127.1.0.1", "--serve", "127.1.0.1:8405")
    neighbours.cut("127.2.0.1", neighbours.RELAYS)
    flags = "--neighbour", "127.1.0.1:8405"
start_bridge(
    *flags,
    "--key",
    DIR / "net/pool.key",
    "--bind",
    "127.2.0.1",
    "--hidden-bind",
    "127.3.0.1",
    "--rpc",
    8404,
)
assert until(lambda: "status: fresh" in output("bridge"), 20)
time.sleep(3)
assert save([chain.mine(base[-1], tag=1)]).returncode == 0
ours = chain.mine(base[-1], tag=2)
answer = call(8404, "submitblock", ours.raw.hex())
assert CONTROL or all(
    call(9100 + i, "getblockheader", ours.hash)["height"] == 4 for i in (0, 1)
)  # Both relays have shown it to their nodes.
exposed = until(lambda: "leaves from the hidden" in output("bridge"), 12)
verdict(not exposed, f"submitblock answered {answer!r}; {tail('bridge', 1)}")
