#!/usr/bin/python3
"""`drain` keeps a client whose only other relay is behind, and so gives it no block.

Of three relays, a node reaches 0 and 1. Relay 1's disk is full. Relay 0 is drained with relay.toml,
and a block comes. --control: the node does not reach relay 1 at all.
"""
import re
import subprocess

from kit.disks import small_disk
from kit.followers import Run, padded_chain
from kit.harness import CONTROL, init, move_relays_to, ready, relay, settings, sh, until, verdict
from kit.operators import drain_waits, headline, home, save, send

init(3)
move_relays_to("10.8.0.1", "10.8.0.2", "10.8.0.3")
small_disk(disk := home(1) / "data", 128)
for i in range(3):
    settings(i).write_text(re.sub(r"(?m)^(mesh_)?listen = .*\n", "", settings(i).read_text()))
    relay(i)
assert ready(20, 3)
sh("ip addr add 10.16.0.1/32 dev lo")
sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
for address in ["10.8.0.3"] + ["10.8.0.2"] * CONTROL:
    sh(f"nft add rule inet cut in ip saddr 10.16.0.1 ip daddr {address} drop")
blocks = padded_chain(12, 900_000)
node = Run("--bind", "10.16.0.1")
save(blocks[:1])
assert until(lambda: node.at(blocks[0]), 20)
subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
save(blocks[1:-1], timeout=30)
assert until(lambda: "behind" in headline(1) and node.at(blocks[-2]), 20), headline(1)
waits = drain_waits(0)
send(blocks[-1:])
served = until(lambda: node.at(blocks[-1]), 20)
verdict(waits and served, f"drain waits: {waits}; the node got the block: {served}")
