#!/usr/bin/python3
"""Two relays with one sound mesh path between them must share a block, whatever is wrong with their
other path.

Both have an IPv4 and an IPv6 mesh address. The family by which relay 0 is sending begins to drop
packets over 1,150 bytes, as a tunnel with a small MTU does; the other family stays sound. A pool
reaches only relay 0, and gives it a 100 kB block.

--policed or --shaped holds that family to 100 kB/s instead, and the block has 950 kB.
--control drops all mesh packets of that family, and not only the large ones.
"""
# Variant: --policed
# Variant: --shaped
import re
import subprocess
import sys
import time

from kit.harness import (
    CONTROL,
    ROSTER,
    blocks,
    init,
    ready,
    relay,
    run,
    settings,
    sh,
    submit,
    until,
    verdict,
)


POLICED, SHAPED = "--policed" in sys.argv, "--shaped" in sys.argv

init()
relay(0)
relay(1)
assert ready()


def ports(text):
    return ", ".join(sorted(set(re.findall(r':(\d+)"', text))))


roster = ROSTER.read_text()
mesh_lines = re.findall(r"^mesh.*$", roster, re.M)
mesh, to_second = ports("".join(mesh_lines)), ports(mesh_lines[1])
second = ports(re.findall(r"^addresses.*$", roster, re.M)[1])
sh(
    f"""nft 'add table inet t; add chain inet t c {{ type filter hook input priority 0; }}
    add rule inet t c udp dport {{ {second} }} drop
    add rule inet t c meta nfproto ipv4 udp dport {{ {to_second} }} counter
    add rule inet t c meta nfproto ipv6 udp dport {{ {to_second} }} counter'"""
)
time.sleep(2)
v4, v6 = map(int, re.findall(r"packets (\d+)", subprocess.getoutput("nft list ruleset")))
family, least = "ipv4" if v4 > v6 else "ipv6", 0 if CONTROL else 1150
if SHAPED:
    sh("tc qdisc add dev lo root handle 1: htb")
    sh("tc class add dev lo parent 1: classid 1:1 htb rate 10gbit")
    sh("tc qdisc add dev lo parent 1:1 tbf rate 800kbit burst 5kb latency 300ms")
    sh(
        f"""nft 'add chain inet t o {{ type filter hook output priority 0; }}
    add rule inet t o meta nfproto {family} udp dport {{ {mesh} }} meta priority set 1:1'"""
    )
else:
    harm = "limit rate over 100 kbytes/second" if POLICED else f"meta length > {least}"
    sh(f"nft 'add rule inet t c meta nfproto {family} udp dport {{ {mesh} }} {harm} drop'")
time.sleep(3)
block, raw = next(blocks(950_000 if POLICED or SHAPED else 100_000))
began = time.monotonic()
result = submit(raw)
took = time.monotonic() - began


def status(i):
    return run("tessera-relay", "status", "--config", settings(i)).stdout


shared = until(lambda: block in status(1), 20)
verdict(
    result.returncode == 0 and shared and took < 2,
    (
        f"with {family} impaired, after {took:.2f} s submit exits"
        f" {result.returncode} {result.stderr.split('raw:')[-1]}; {status(1).splitlines()[0]};"
        f" relay 1 {'has' if shared else 'still lacks'} the block"
    ),
)
