#!/usr/bin/python3
"""A block that is out already, and has come to the pool's hidden address, does not leave from that
address (K33).

The pool's public address is hijacked. Its software gives a block to two places, as it does with
a fallback node or a second bridge, and the other one is a moment quicker. --control gives it to
the bridge first, by a moment.
"""
import re
import subprocess
import time

from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    blocks,
    output,
    rpc_body,
    sh,
    start,
    submit,
    until,
    verdict,
)
from kit.hidden import relays_and_pools_host

host = relays_and_pools_host()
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
    "--hidden-bind",
    "10.7.0.9",
    before=host,
)
assert until(lambda: "fresh" in output("pool"), 10)
time.sleep(3)
sh(
    "nft 'add table ip t; add chain ip t in { type filter hook prerouting priority 0; }; add rule"
    " ip t in ip saddr 10.9.0.2 drop; add rule ip t in ip saddr 10.7.0.9 meta l4proto udp @th,72,8"
    " 0x29 counter; add chain ip t out { type filter hook postrouting priority 0; }; add rule ip t"
    " out ip daddr 10.9.0.2 drop'"  # Offers from the hidden address.
)
assert until(lambda: "route: hidden" in output("pool"), 15)

((block, raw),) = blocks(100_000, 1)
(DIR / "call").write_text(rpc_body(raw))


def call():
    return subprocess.Popen(
        [
            *host,
            "curl",
            "-s",
            "--noproxy",
            "*",
            "--data-binary",
            f"@{DIR}/call",
            "http://127.0.0.1:8404/",
        ],
        stdout=subprocess.PIPE,
        text=True,
    )


if CONTROL:
    calling = call()
    time.sleep(0.5)
assert submit(raw).returncode == 0 and until(lambda: f"tip {block}" in output("pool"), 5)
if not CONTROL:
    time.sleep(1.5)
    calling = call()
answer = calling.communicate()[0]
time.sleep(9)
offers = int(re.findall(r"packets (\d+)", subprocess.getoutput("nft list chain ip t in"))[0])
said = [line[24:] for line in output("pool").split("\n") if "exposed" in line]
verdict(
    not offers and not said,
    f"submitblock: {answer}; offers from the hidden address: {offers}; the log: {said}",
)
