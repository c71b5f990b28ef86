#!/usr/bin/python3
"""`submit` offers a block no more once it has called it saved. Such offers held up all others.

Of 1,200 blocks, a relay that retains 100 gets several hundred while its receipts are lost, and
drops most. They count as saved by its receipts for those around them. A last block with no parent
keeps `submit` running, and its offers are watched. --control loses no receipts.
"""
import socket
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, init, output, ready, relay, sh, start, until, verdict
from kit.operators import add_setting, lowest_block

OFFER, RECEIPT_TO_CLIENT = 0x29, 0xAB
ALL_PROTOCOLS = 3


def saved():
    return output("submit").count(": saved ")


def offers_in(seconds):
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ALL_PROTOCOLS))
    tap.settimeout(5)
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        packet = tap.recv(2000)
        payload = packet[28 if packet[0] >> 4 == 4 else 48 :]
        if payload[1:2] == bytes([OFFER]):
            yield payload


chain.START -= 20000
init()
add_setting(1, "retain_blocks = 100")
relay(0)
relay(1)
assert ready()
sh("nft 'add table inet loss; add chain inet loss in { type filter hook input priority 0; }'")
*blocks, _, orphan = chain.empty_chain(1202)
files = [DIR / f"b{block.height}" for block in (*blocks, orphan)]
for file, block in zip(files, (*blocks, orphan)):
    file.write_bytes(block.raw)
start("submit", "tessera-client", "submit", "--roster", ROSTER, "--timeout", 200, *files)
if not CONTROL:
    assert until(saved, 30)
    sh(f"nft add rule inet loss in meta l4proto udp @th,72,8 {RECEIPT_TO_CLIENT} drop")
    assert until(lambda: lowest_block(1) > saved() + 50, 60)
    sh("nft flush chain inet loss in")
until(lambda: saved() == len(blocks), 60)
list(offers_in(1))  # Some may be on their way.
offers = list(offers_in(3))
assert offers
again = sum(any(block.raw[:80] in offer for offer in offers) for block in blocks)
verdict(saved() == len(blocks) and not again, f"{saved()} are saved, and {again} still offered")
