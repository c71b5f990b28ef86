#!/usr/bin/python3
"""Two relays with one sound mesh path between them must share a block in 2 s, whatever is wrong
with their other path.

The family by which relay 0 is sending is policed to RATE (100) packets a second, with a bucket
of BURST (50); the other stays sound. A pool reaches only relay 0, and gives it a 1.5 MB block.
--control drops all mesh packets of that family. TESSERA_BIN names other programs.
"""
# Variant: RATE=500 BURST=100
import os
import pathlib
import re
import subprocess
import time

from kit import chain, harness
from kit.harness import CONTROL, ROSTER, init, ready, relay, sh, submit, until, verdict
from kit.meters import like_tessera
from kit.stores import height, padded, status

if "TESSERA_BIN" in os.environ:
    harness.BIN = pathlib.Path(os.environ["TESSERA_BIN"])

sh("ip link set lo gso_max_segs 1")  # As on a wire, each datagram is a packet.
init()
like_tessera()
relay(0)
relay(1)
assert ready()


def ports(text):
    return ", ".join(sorted(set(re.findall(r':(\d+)"', text))))


lines = re.findall(r"^mesh.*$", ROSTER.read_text(), re.M)
mesh, to_second, second = (
    ports("".join(lines)),
    ports(lines[1]),
    ports(re.findall(r"^addresses.*$", ROSTER.read_text(), re.M)[1]),
)
sh(
    f"""nft 'add table inet t; add chain inet t c {{ type filter hook input priority 0; }}
    add rule inet t c udp dport {{ {second} }} drop
    add rule inet t c meta nfproto ipv4 udp dport {{ {to_second} }} counter
    add rule inet t c meta nfproto ipv6 udp dport {{ {to_second} }} counter'"""
)
time.sleep(2)
v4, v6 = map(int, re.findall(r"packets (\d+)", subprocess.getoutput("nft list ruleset")))
family = "ipv4" if v4 > v6 else "ipv6"
harm = (
    ""
    if CONTROL
    else (
        f"limit rate over {os.environ.get('RATE', 100)}/second burst"
        f" {os.environ.get('BURST', 50)} packets"
    )
)
sh(f"nft 'add rule inet t c meta nfproto {family} udp dport {{ {mesh} }} {harm} drop'")
time.sleep(3)
began = time.monotonic()
result = submit(padded(chain.GENESIS, 1_500_000).raw)
shared = until(lambda: height(1) == 1, 25)
took = time.monotonic() - began
verdict(
    result.returncode == 0 and shared and took < 2,
    (
        f"with {family} impaired, submit exits {result.returncode}, and relay 1"
        f" {'has' if shared else 'lacks'} the block after {took:.1f} s; relay 0 changed its path"
        f" {status(0)['events']['slow'].get('mesh_path_changes', 0)} times"
    ),
)
