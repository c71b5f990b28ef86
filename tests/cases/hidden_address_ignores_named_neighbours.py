#!/usr/bin/python3
"""K30: a pool (--key) that names a --neighbour speaks to no other client.

A stranger serves, and is listed. The pool names its own server, and has a hidden address.
Control: no hidden address.
"""
import re
import subprocess
import time

from kit.harness import CONTROL, DIR, ROSTER, sh, start, state, verdict
from kit.neighbours import relays

relays()
sh(
    "nft 'add counter ip t seen; add rule ip t in ip saddr { 127.3.0.1, 127.4.0.1 } ip daddr"
    " 127.2.0.1 counter name seen'"
)
for name, at in ("own", "127.1.0.1"), ("stranger", "127.2.0.1"):
    start(
        name, "tessera-client", "follow", "--roster", ROSTER, "--bind", at, "--serve", at + ":8405"
    )
time.sleep(3)
start(
    "pool",
    "tessera-client",
    "follow",
    "--roster",
    ROSTER,
    "--key",
    DIR / "net/pool.key",
    "--bind",
    "127.3.0.1",
    "--neighbour",
    "127.1.0.1:8405",
    *([] if CONTROL else ["--hidden-bind", "127.4.0.1"]),
)
time.sleep(15)
assert state("pool") == "fresh"
sent = int(
    re.search(
        r"packets (\d+)",
        subprocess.check_output("nft list counter ip t seen", shell=True, text=True),
    )[1]
)
verdict(sent == 0, f"the pool sent the stranger {sent} datagrams")
