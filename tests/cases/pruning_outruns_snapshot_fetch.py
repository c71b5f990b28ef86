#!/usr/bin/python3
"""Relays keep what follows a snapshot while a new peer is fetching it.

Three relays retain 100 blocks. Relay 2 is new, and the snapshot's pieces do not reach it for 12 s.
Then 300 blocks come, and only then the pieces. --control: the pieces get through at once.
"""
import time

from kit import chain
from kit.harness import CONTROL, init, ready, relay, sh, until, verdict
from kit.operators import add_setting, command, headline, height, lowest_block, make_new, save, stop

init(3)
for i in range(3):
    add_setting(i, "retain_blocks = 100")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
stop(relays[2])
make_new(2)
assert ready(20)
blocks = chain.empty_chain(450)
save(blocks[:150], timeout=30)
assert command(0, "snapshot", "--update-roster").returncode == 0
sh("nft 'add table inet slow; add chain inet slow in { type filter hook input priority 0; }'")
if not CONTROL:
    sh("nft add rule inet slow in meta l4proto udp @th,72,8 0x45 drop")
relay(2)
time.sleep(12)
assert CONTROL or "for the roster's coin snapshot" in headline(2)
save(blocks[150:], timeout=30)
until(lambda: min(lowest_block(0), lowest_block(1)) > 51, 3)
sh("nft delete table inet slow")
verdict(
    until(lambda: height(2) == 450 and lowest_block(0) > 51, 20),
    f"relay 0 keeps blocks from {lowest_block(0)}; {headline(2)}",
)
