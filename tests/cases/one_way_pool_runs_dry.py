#!/usr/bin/python3
"""A pool on one-way paths must get each block out through one volunteer, and send it about once.

The volunteer's budget is a tenth of the default, so that its ration for carried uploads is 8 MB.
With --control it has a hundred times the default, and what the pool sends is not judged.
"""
import json
import subprocess
import time

from kit.harness import CONTROL, blocks, sh, verdict
from kit.one_way import POOL, hijack, is_saved_in_time, start_network

COUNT, SIZE = 16, 900_000


def carried_bytes():
    listed = subprocess.check_output("nft -j list counter ip t carried", shell=True)
    return json.loads(listed)["nftables"][1]["counter"]["bytes"]


start_network(8, "--serve-gb-per-day", 3000 if CONTROL else 3)
sh("nft add counter ip t carried")
sh(f"nft add rule ip t in ip saddr {POOL} udp dport 8405 counter name carried")
hijack()
for number, (block, raw) in enumerate(blocks(SIZE, COUNT), 1):
    if not is_saved_in_time(block, raw):
        verdict(False, f"block {number} is not saved; the pool has sent {carried_bytes()} bytes")
    time.sleep(0.3)  # One network may have 50 Mbit/s carried.
copies = carried_bytes() / (COUNT * SIZE)
verdict(CONTROL or copies < 1.5, f"the volunteer got each block {copies:.2f} times")
