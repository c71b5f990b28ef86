#!/usr/bin/python3
"""A pool that says it has the edition which removed a relay must refuse that relay.

Relay 2 is stolen, and a signed edition removes it. The pool's public address is hijacked, and
reaches only the thief. Its hidden address gets the edition, and the client reports the serial. The
thief, an unchanged relay with a larger `first_reward`, then serves an invalid block.
--hidden cuts the other address. --control begins the cut after the edition has come.
"""
# Variant: --hidden
import json
import re
import shutil
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, run, sh, start, until, verdict
from kit.operators import edit, height, network, own, publish, save, send

network(3, signed=True)
shutil.copy(ROSTER, POOLS := DIR / "pool.toml")
own(2).write_text(own(2).read_text().replace('"regtest"', '"regtest"\nfirst_reward = 9000000000'))
shutil.copy(own(2), THIEFS := DIR / "thief.toml")
honest = ", ".join(re.findall(r'(?m)^addresses = \["127.0.0.1:(\d+)', ROSTER.read_text())[:2])
for i in range(3):
    relay(i)
assert ready(20, 3)
save([first := chain.mine(chain.GENESIS)])
flags = "--key", DIR / "net/pool.key", "--bind", "127.0.2.1", "--hidden-bind", "127.0.3.1"
flags += ("--trust-node-blocks",)
start("pool", "tessera-client", "bridge", "--roster", POOLS, "--state", DIR / "state", *flags)


def pool():
    said = run("tessera-client", "status", "--json", "--state", DIR / "state").stdout
    return json.loads(said or "{}")


def hijack():
    address = "127.0.3.1" if "--hidden" in sys.argv else "127.0.2.1"
    sh(
        "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
        f" add rule inet cut in ip saddr {address} udp dport {{ {honest} }} drop;"
        f" add rule inet cut in ip daddr {address} udp sport {{ {honest} }} drop'"
    )


assert until(lambda: pool().get("state") == "fresh", 15)
time.sleep(5)
if not CONTROL:
    hijack()
edit(ROSTER, "remove", "--relay", 2)
publish(0, [0, 1])
assert until(lambda: pool()["roster_serial"] == 2, 15)
if CONTROL:
    time.sleep(16)
    hijack()
invalid = chain.mine(first, extra_reward=chain.COIN)
assert send([invalid]).returncode == 1  # Both listed relays reject it.
for i in 0, 1:
    edit(THIEFS, "remove", "--relay", i)
send([invalid], roster=THIEFS, timeout=2)
assert height(2) == 2
took = until(lambda: pool()["tip"]["hash"] == invalid.hash, 8)
now = pool()
verdict(
    not took,
    f"the pool says serial {now['roster_serial']} and {now['state']};"
    f" its tip is {'the INVALID block' if took else 'the valid one'}",
)
