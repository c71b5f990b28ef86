#!/usr/bin/python3
"""A client that reaches the relays only through a serving client gets each block that was new after
that server started, losers of races too (P2).

Its link to the server is down for 2 s, in which 12 rivals of the tip come. --control has 8.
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
    sh,
    sha2,
    start,
    state,
    submit,
    until,
    verdict,
)


count = 8 if CONTROL else 12
init()
relay(0)
relay(1)
assert ready()
CUT = DIR / "cut.toml"
CUT.write_text(
    re.sub(r"(?m)^addresses = .*?:(\d+).*", r'addresses = ["127.99.0.1:\1"]', ROSTER.read_text())
)  # No relay answers there.


def got(label):
    return {e["hash"] for e in events(label, "block")}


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
start(
    "client",
    "tessera-client",
    "follow",
    "--roster",
    CUT,
    "--neighbour",
    "127.0.0.1:8405",
    "--block-events",
)
assert until(lambda: state("client") == "fresh", 10)
(first, raw), (second, next_raw) = blocks(1000, 2)
assert submit(raw).returncode == 0 and until(lambda: first in got("client"), 5)

sh(
    "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t"
    " in udp sport 8405 drop'"
)
headers = [h for n in range(1000, 1200) if sha2(h := raw[:76] + struct.pack("<I", n))[31] < 0x7F][
    :count
]  # Other nonces make rivals.
for header in headers:
    assert submit(header + raw[80:]).returncode == 0
rivals = {sha2(h)[::-1].hex() for h in headers}
assert until(lambda: rivals <= got("server"), 5)
time.sleep(2)
sh("nft flush chain ip t in")
assert submit(next_raw).returncode == 0 and until(lambda: second in got("client"), 8)
verdict(
    until(lambda: rivals <= got("client"), 20),
    (
        f"20 s later the client has {len(rivals & got('client'))} of the {count} rivals that its"
        f" server holds, and says {state('client')}"
    ),
)
