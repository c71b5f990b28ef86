#!/usr/bin/python3
"""C5, hidden-4: `submitblock` says `null` only if two relays hold the block during that submission.

Four relays, split into {0, 1} and {2, 3}. What 0 and 1 send to a pool is held up on its way.
They get a block, announce it, and are killed. 20 s later the pool submits it, and the old
datagrams arrive. The pool's clock is a minute slow. --control: its clock is true. Needs
faketime.
"""
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from kit import chain
from kit.bridges import call, relay_height
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    init,
    output,
    ready,
    relay,
    sh,
    start,
    submit,
    until,
    verdict,
)
from kit.held_way import HeldWay
from kit.wire import relay_address, roster_with

init(4)
addresses = [relay_address(i) for i in range(4)]
relays = [relay(i) for i in range(4)]
assert ready(20, 4)
way = HeldWay(addresses[:2])
roster = roster_with(
    "held", {i: ("127.0.0.1", 9000 + i) if i < 2 else addresses[i] for i in range(4)}
)
flags = "--key", DIR / "net/pool.key", "--bind", "127.0.0.2", "--hidden-bind", "127.0.0.3"
start(
    "pool",
    "tessera-client",
    "bridge",
    "--roster",
    roster,
    "--rpc",
    8404,
    *flags,
    before=["faketime", "-f", "-0s" if CONTROL else "-60s"],
    env={**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1"},
)
assert until(lambda: "fresh" in output("pool"), 10)
time.sleep(4)

mesh = re.findall(r'^mesh\w* = \[?"127.0.0.1:(\d+)', ROSTER.read_text(), re.M)
assert len(mesh) == 4, ROSTER.read_text()
a, b = ", ".join(mesh[:2]), ", ".join(mesh[2:])
sh(
    "nft 'add table inet c; add chain inet c in { type filter hook input priority 0; };"
    f" add rule inet c in udp sport {{ {a} }} udp dport {{ {b} }} drop;"
    f" add rule inet c in udp sport {{ {b} }} udp dport {{ {a} }} drop'"
)
way.holding = True
(block,) = chain.empty_chain(1)
assert submit(block.raw, "--relay", 0).returncode == 0
time.sleep(2)
for process in relays[:2]:
    os.killpg(process.pid, signal.SIGKILL)
time.sleep(20)
# The pool's upload is lost; its polls pass.
sh("nft add rule inet c in ip saddr '{ 127.0.0.2, 127.0.0.3 }' udp length gt 200 drop")
answer = ThreadPoolExecutor().submit(call, 8404, "submitblock", block.raw.hex())
time.sleep(0.2)
way.release()
said = answer.result()
heights = [relay_height(i) for i in (2, 3)]
verdict(
    said not in (None, "duplicate") or heights != [0, 0],
    (
        f"submitblock says {said!r}; the running relays are at heights {heights}:"
        f" {output('pool')[-400:]}"
    ),
)
