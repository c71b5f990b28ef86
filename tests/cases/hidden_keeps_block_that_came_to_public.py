#!/usr/bin/python3
"""A pool's block that no live relay holds must leave by the hidden address (C2, K33).

Relay 0 is split from relays 1 and 2. The public address reaches only relay 0, the hidden one
only the others. The pool's block gets to relay 0 first by another way (its node's peers), and
comes to the public address. Relay 0 dies. The pool submits that block.

--control: relay 0 dies before it has the block.
"""
import json
import os
import re
import signal
import time
import urllib.request

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    output,
    rpc_body,
    run,
    settings,
    sh,
    start,
    until,
    verdict,
)
from kit.meters import submit_all
from kit.neighbours import relays, stop

rs = relays(3)
(first,) = chain.empty_chain(1)
submit_all([first])
start(
    "pool",
    "tessera-client",
    "bridge",
    "--roster",
    ROSTER,
    "--key",
    DIR / "net/pool.key",
    "--rpc",
    8404,
    "--bind",
    "127.0.2.1",
    "--hidden-bind",
    "127.0.3.1",
)
assert until(lambda: "fresh" in output("pool"), 10)
time.sleep(4)


def ports(key):
    return [
        re.search(r':(\d+)"', line)[1]
        for line in re.findall(rf"^{key} = .*", ROSTER.read_text(), re.M)
    ]


c, m = ports("addresses"), ports("mesh_addresses")
for rule in (
    f"udp dport {m[0]}",
    f"udp sport {m[0]}",
    f"ip saddr 127.0.2.1 udp dport {{ {c[1]}, {c[2]} }}",
    f"ip daddr 127.0.2.1 udp sport {{ {c[1]}, {c[2]} }}",
    f"ip saddr 127.0.3.1 udp dport {c[0]}",
    f"ip daddr 127.0.3.1 udp sport {c[0]}",
):
    sh(f"nft 'add rule ip t in {rule} drop'")
sh(
    "nft 'add table ip6 t; add chain ip6 t in { type filter hook input priority 0; }; add rule"
    " ip6 t in meta l4proto udp drop'"
)
time.sleep(4)
block = chain.mine(first)
if not CONTROL:
    (DIR / "b").write_bytes(block.raw)
    sender = start("miner", "tessera-client", "submit", "--roster", ROSTER, "--relay", 0, DIR / "b")
    assert until(lambda: f"tip {block.hash}" in output("pool"), 10)
    stop(sender)
os.killpg(rs[0].pid, signal.SIGKILL)
time.sleep(3)


def give(b):
    return json.load(urllib.request.urlopen("http://127.0.0.1:8404", rpc_body(b.raw).encode()))[
        "result"
    ]


def heights():
    return [
        json.loads(run("tessera-relay", "status", "--json", "--config", settings(i)).stdout)["tip"][
            "height"
        ]
        for i in (1, 2)
    ]


answers = give(block)
verdict(
    until(lambda: heights() == [2, 2], 65),
    f"submitblock said {answers}; the live relays are at {heights()} of 2; {output('pool')[-600:]}",
)
