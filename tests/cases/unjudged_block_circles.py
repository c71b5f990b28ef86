#!/usr/bin/python3
"""Serving clients do not hand each other a block for ever, once its submitter has gone (K28).

A cut-off miner whose clock is 2.5 h fast submits one. --control: its clock is right.
"""
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, DIR, sh, verdict
from kit.meters import submit_all
from kit.neighbours import padded, relays
from kit.operators import send
from kit.wire import cut_off, follow

UPLOAD = 0x2C
relays()
old = chain.empty_chain(3)
submit_all(old)
for i in range(1, 9):
    address = f"127.0.{i}.1"
    follow(f"s{i}", "--bind", address, "--serve", f"{address}:8405", "--state", DIR / address)
time.sleep(14)  # They find each other.
if not CONTROL:
    chain.START = int(time.time()) + 9000
sh(f"nft add rule ip t in meta l4proto udp @th,72,8 {UPLOAD} counter")
flags = "--bind", "127.0.99.1", "--neighbour", "127.0.1.1:8405"
send([padded(old[-1], 100_000)], *flags, roster=cut_off(), timeout=3)
began = changed = time.monotonic()
count = ""
# A server keeps a block for 10 s.
while time.monotonic() < min(changed + 15, began + 120):
    time.sleep(1)
    if count != (count := subprocess.getoutput("nft list chain ip t in")):
        changed = time.monotonic()
assert "packets 0 " not in count, "nothing was uploaded"
verdict(changed < began + 100, f"the last upload was after {changed - began:.0f} s")
