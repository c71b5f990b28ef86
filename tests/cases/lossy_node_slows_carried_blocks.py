#!/usr/bin/python3
"""One node's loss must not slow the blocks that its volunteer carries for another network.

The node loses its large datagrams for 16 s, and then recovers. --control has no loss.
"""
import time

from kit.harness import CONTROL, blocks, sh, state, submit, until, verdict
from kit.one_way import hijack, is_saved_in_time, start_network
from kit.wire import follow

chain = list(blocks(900_000, 4))
start_network(2)
follow("node", "--bind", "127.70.1.9")
time.sleep(8)
if not CONTROL:
    sh("nft add rule ip t in ip daddr 127.70.1.9 udp length gt 900 drop")
for _, raw in chain[:2]:
    assert submit(raw).returncode == 0
    time.sleep(8)
sh("nft flush chain ip t in")
assert until(lambda: state("node") == "fresh", 20)
hijack()
saved = [is_saved_in_time(*block) for block in chain[2:]]
verdict(all(saved), f"the one-way pool's blocks were saved within 5 s: {saved}")
