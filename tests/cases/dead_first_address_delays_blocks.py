#!/usr/bin/python3
"""A block must be validated at every relay within 2 s (P1), also if the validators' host name has
an IPv6 address at which a firewall drops the node's port. The nodes, real bcoin, answer at its IPv4
address. Once that has worked, the dead one must not be dialled again.
With --control the IPv6 address refuses at once.
"""
import re
import subprocess
import time

from kit import chain
from kit.bridges import credentials, node
from kit.harness import CONTROL, init, ready, relay, settings, sh, submit, verdict
from kit.homes import name_with_dead_address

name = name_with_dead_address(silent=not CONTROL)
init()
for i in 0, 1:
    node(8332 + i)
    with open(settings(i), "a") as file:
        file.write(
            f'[validator]\nurl = "http://{name}:{8332 + i}"\ncredentials_file = "{credentials()}"\n'
        )
    relay(i)
assert ready(30)

took = []
for block in chain.empty_chain(3):
    began = time.monotonic()
    assert submit(block.raw).returncode == 0
    took.append(round(time.monotonic() - began, 2))
    if len(took) == 1:
        sh(
            "nft 'add table ip6 count; add chain ip6 count out { type filter hook output priority"
            " 0; }; add rule ip6 count out ip6 daddr 2001:db8::5 tcp flags syn counter'"
        )
    time.sleep(5 if len(took) < 3 else 0)  # An idle connection lasts 4 s.
listing = subprocess.check_output(["nft", "list", "table", "ip6", "count"], text=True)
dialled = int(re.search(r"packets (\d+)", listing)[1])
verdict(
    max(took) < 2 and dialled == 0,
    f"empty blocks were saved after {took} s, and the dead address was dialled {dialled} times",
)
