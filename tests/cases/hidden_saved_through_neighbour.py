#!/usr/bin/python3
"""A pool whose public address and relays are hijacked learns and saves blocks through a hidden
address, which never shows its key.

FLAG=--bind tries the same with an ordinary second address.
"""
import json
import os
import re
import subprocess
import time

from kit.harness import (
    DIR,
    ROSTER,
    blocks,
    init,
    move_relays_to,
    other_host,
    output,
    ready,
    relay,
    rpc_body,
    sh,
    start,
    submit,
    until,
    verdict,
)

init()
move_relays_to("10.8.0.1", "10.8.0.2")
relay(0)
relay(1)
assert ready()
pool, other = other_host(0), other_host(1)
sh(f"{' '.join(pool)} ip addr add 10.7.0.9/32 dev eth0 && ip route add 10.7.0.9/32 via 10.9.0.2")
sh(
    "nft 'add table ip t; add chain ip t in { type filter hook prerouting priority 0; }; add chain"
    " ip t out { type filter hook postrouting priority 0; }; add rule ip t in ip saddr 10.7.0.9 ip"
    " daddr 10.8.0.0/24 meta l4proto udp @th,72,8 >= 0x10 @th,80,16 0 counter'"
)  # Sealed, with a pool's epoch.
start(
    "serve", "tessera-client", "follow", "--roster", ROSTER, "--serve", "0.0.0.0:8405", before=other
)
time.sleep(2)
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
    "10.9.0.2",
    os.environ.get("FLAG", "--hidden-bind"),
    "10.7.0.9",
    before=pool,
)
if not until(lambda: "fresh" in output("pool"), 10):
    verdict(False, output("pool")[-200:])
time.sleep(12)
sh(
    "nft 'add rule ip t out ip daddr 10.9.0.2 drop; add rule ip t in iifname v0 ip daddr"
    " 10.8.0.0/24 drop'"
)
time.sleep(8)
(first, theirs), (_, ours) = blocks(900_000, 2)
assert submit(theirs).returncode == 0
learnt = until(lambda: first in output("pool"), 5)
(DIR / "call").write_text(rpc_body(ours))
answer = subprocess.run(
    [
        *pool,
        "curl",
        "-s",
        "--noproxy",
        "*",
        "--data-binary",
        f"@{DIR}/call",
        "http://127.0.0.1:8404/",
    ],
    capture_output=True,
    text=True,
).stdout
shown = int(re.findall(r"packets (\d+)", subprocess.getoutput("nft list chain ip t in"))[0])
verdict(
    learnt and json.loads(answer)["result"] is None and not shown,
    (
        f"learnt in 5 s: {learnt}; submitblock: {answer}; datagrams with the pool's key from the"
        f" second address: {shown}"
    ),
)
