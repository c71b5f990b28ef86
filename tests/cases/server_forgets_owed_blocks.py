#!/usr/bin/python3
"""A client that reaches the relays only through a serving client gets each block that was new after
that server started (P2, K26).

The server runs throughout. The client is away while 70 blocks of 1 MB come (the bytes of 46 full
blocks, or 23 minutes), and starts again with its state. It must get them all, and say `fresh`. A
second client, which was never away, must then get one new block: a late rival, 69 below the tip.
--control has 40 blocks.
"""
import re
import struct
import time

from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    blocks,
    events,
    init,
    ready,
    relay,
    sha2,
    start,
    state,
    submit,
    until,
    verdict,
)


count = 40 if CONTROL else 70
init()
relay(0)
relay(1)
assert ready()
CUT = DIR / "cut.toml"
CUT.write_text(
    re.sub(r"(?m)^addresses = .*?:(\d+).*", r'addresses = ["127.99.0.1:\1"]', ROSTER.read_text())
)  # No relay answers there.


def follow(label):
    return start(
        label,
        "tessera-client",
        "follow",
        "--roster",
        CUT,
        "--neighbour",
        "127.0.0.1:8405",
        "--block-events",
        "--state",
        DIR / label,
    )


def got(label):
    return {e["hash"] for e in events(label, "block")}


def said(label):
    return {k: v for k, v in events(label, "status")[-1].items() if k in ("state", "reason")}


start(
    "server",
    "tessera-client",
    "follow",
    "--roster",
    ROSTER,
    "--serve",
    "127.0.0.1:8405",
    "--block-events",
)
assert until(lambda: state("server") == "fresh", 10)
away, _ = follow("away"), follow("steady")
assert until(lambda: state("away") == state("steady") == "fresh", 10)
chain = list(blocks(990_000, count + 1))
assert submit(chain[0][1]).returncode == 0 and until(lambda: chain[0][0] in got("away"), 5)
time.sleep(1.5)
away.terminate()
away.wait()
for block, raw in chain[1:]:
    assert submit(raw).returncode == 0 and until(lambda: block in got("steady"), 5)

follow("away")
until(lambda: len(got("away")) == len(chain) and state("away") == "fresh", 30)
missing = [height for height, (block, _) in enumerate(chain, 1) if block not in got("away")]

raw = chain[1][1]  # Another nonce makes a rival of block 2.
rival = next(h for n in range(1000, 2000) if sha2(h := raw[:76] + struct.pack("<I", n))[31] < 0x7F)
name = sha2(rival)[::-1].hex()
assert submit(rival + raw[80:]).returncode == 0 and until(lambda: name in got("server"), 5)
has_rival = until(lambda: name in got("steady"), 15)
verdict(
    not missing and state("away") == "fresh" and has_rival,
    (
        f"30 s after its return the client lacks heights {missing}, reports gaps"
        f" {events('away', 'gap')} and says {said('away')}; the steady client got the late rival in"
        f" 15 s: {has_rival}"
    ),
)
