#!/usr/bin/python3
"""A relay whose disk has long been full must still pass each new block on.

Relay 0 of three has a full disk. A pool that reaches only that one submits more blocks than its
quarantine holds. --control: half as many.
"""
import atexit
import re
import subprocess

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, sh, start, until, verdict
from kit.meters import like_tessera
from kit.stores import data, height, padded, status

init(3)
like_tessera()
data(0).mkdir(exist_ok=True)
sh(f"mount -t tmpfs -o size=8m d {data(0)}")
atexit.register(lambda: subprocess.run(["umount", "-l", data(0)]))
for i in range(3):
    relay(i)
assert ready(20, 3)
others = "".join(re.findall(r"^addresses.*$", ROSTER.read_text(), re.M)[1:])
ports = ", ".join(set(re.findall(r':(\d+)"', others)))
sh(
    f"""nft 'add table inet t; add chain inet t c {{ type filter hook input priority 0; }}
    add rule inet t c udp dport {{ {ports} }} drop'"""
)
tip = chain.GENESIS
for count in range(1, 23 if CONTROL else 48):
    tip = padded(tip, 3_900_000)
    # It gets no receipts, since relay 0 saves nothing.
    (DIR / "next").write_bytes(tip.raw)
    pool = start("pool", "tessera-client", "submit", "--roster", ROSTER, DIR / "next")
    arrived = until(lambda: height(1) == count, 8)
    pool.kill()
    if not arrived:
        break
pushed_out = status(0)["events"]["slow"].get("pushed_out", 0)
verdict(
    arrived and (CONTROL or pushed_out > 0),
    f"relay 1 has {height(1)} of {count} blocks; relay 0 has pushed out {pushed_out}",
)
