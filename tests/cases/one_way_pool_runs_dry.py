#!/usr/bin/python3
"""A pool on one-way paths must get each block out through one volunteer, and send it about once.

The volunteer's budget is a tenth of the default, so that its ration for carried uploads is 8 MB.
With --control it has a hundred times the default, and what the pool sends is not judged.
"""
import json
import subprocess
import time

from kit.bridges import call, start_bridge
from kit.harness import (
    CONTROL,
    DIR,
    blocks,
    init,
    move_relays_to,
    output,
    ready,
    relay,
    run,
    sh,
    state,
    until,
    verdict,
)
from kit.wire import follow

COUNT, SIZE = 16, 900_000


def pool_status():
    return run("tessera-client", "status", "--state", DIR / "state").stdout


def carried_bytes():
    listed = subprocess.check_output("nft -j list counter ip t carried", shell=True)
    return json.loads(listed)["nftables"][1]["counter"]["bytes"]


init(8)
move_relays_to(*[f"127.{10 + i}.0.1" for i in range(8)])
for i in range(8):
    relay(i)
assert ready(20, 8)
budget = ("--serve-gb-per-day", 3000 if CONTROL else 3)
follow("volunteer", "--bind", "127.50.1.9", "--serve", "127.50.1.9:8405", *budget)
assert until(lambda: state("volunteer") == "fresh", 8)
time.sleep(2)
start_bridge(
    "--state", DIR / "state", "--key", DIR / "net/pool.key", "--bind", "127.100.0.7", "--rpc", 8404
)
assert until(lambda: "neighbour: 127.50.1.9" in pool_status(), 20)
time.sleep(2)
sh(
    "nft 'add table ip t; add counter ip t carried; add chain ip t in { type filter hook input"
    " priority 0; }; add rule ip t in ip saddr 127.100.0.7 ip daddr 127.0.0.0/11 meta l4proto udp"
    " drop; add rule ip t in ip daddr 127.100.0.7 udp sport 8405 drop; add rule ip t in ip saddr"
    " 127.100.0.7 udp dport 8405 counter name carried'"
)
assert until(lambda: "route: one_way" in output("bridge"), 20)
for number, (block, raw) in enumerate(blocks(SIZE, COUNT), 1):
    call(8404, "submitblock", raw.hex())
    if not until(lambda: f"{block} from pool software is saved" in output("bridge"), 5):
        verdict(False, f"block {number} is not saved; the pool has sent {carried_bytes()} bytes")
    time.sleep(0.3)  # One network may have 50 Mbit/s carried.
copies = carried_bytes() / (COUNT * SIZE)
verdict(CONTROL or copies < 1.5, f"the volunteer got each block {copies:.2f} times")
