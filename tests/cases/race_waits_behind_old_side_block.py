#!/usr/bin/python3
"""The winner of a race must be at every relay in 2 s, also while a relay validates an old side
block.

Relay 2 alone has the loser of a race at height 111, which spends the same coin as the winner,
and goes down. It returns 1,500 blocks of 1.5 MB later (half a day), and its peers fetch that
block. Just then there is a race at the tip, and the block that came second gets a child. Needs 4
GB of disk. --control: relay 2 has no such block.
"""
import re
import signal
import time

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    init,
    output,
    ready,
    relay,
    run,
    settings,
    sh,
    start,
    until,
    verdict,
)
from kit.meters import coinbase_block, like_tessera, submit_all
from kit.stores import height, status, stop


PLAIN, COINS = (chain.u64(1) + chain.sized(b"\x51\x20" + bytes(32))) * 34_800, chain.outputs(
    [1]
) * 48_000
init(3)
like_tessera()
ROSTER.write_text(
    ROSTER.read_text().replace("max_block_weight = 0", "max_block_weight = 0\nhalving_interval = 0")
)
settings(1).write_text(settings(1).read_text() + "retain_blocks = 100\n")  # Only to spare the disk.
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
main = chain.empty_chain(110)
submit_all(main)
assert until(lambda: height(2) == 110, 5)
payment = chain.spend([main[0].coinbase.coin(0)], [chain.COIN])
tip, loser = chain.mine(main[-1], [payment]), chain.mine(main[-1], [payment], tag=1)

mesh = re.findall(r'mesh_addresses = \["127.0.0.1:(\d+)', ROSTER.read_text())[2]
sh(
    "nft 'add table inet t; add chain inet t c { type filter hook input priority -300; }; "
    f"add rule inet t c udp sport {mesh} drop; add rule inet t c udp dport {mesh} drop'"
)
if not CONTROL:
    (DIR / "loser").write_bytes(loser.raw)
    run("tessera-client", "submit", "--roster", ROSTER, "--relay", 2, "--timeout", 1, DIR / "loser")
    assert height(2) == 111
stop(relays[2], 2, signal.SIGKILL)
sh("nft flush ruleset")

submit_all([tip])
while tip.height < 1600:
    submit_all(
        [
            tip := coinbase_block(
                tip, *((COINS, 48_000) if tip.height % 15 == 0 else (PLAIN, 34_800))
            )
            for _ in range(50)
        ]
    )
first, second = chain.mine(tip), chain.mine(tip, tag=1)
child_of_second = chain.mine(second)
submit_all([first])
time.sleep(2)

relays[2] = relay(2)
until(lambda: status(0)["quarantined_blocks"] > 0, 2)
stop(relays[2], 2)  # Its catching up would only compete for the cores.
began = time.monotonic()
for name, block in ("second", second), ("child", child_of_second):
    (DIR / name).write_bytes(block.raw)
start("submit", "tessera-client", "submit", "--roster", ROSTER, DIR / "second", DIR / "child")
until(lambda: height(0) == child_of_second.height, 60)
took = time.monotonic() - began
verdict(
    took < 2,
    (
        f"the winning branch, two blocks of 200 bytes, took {took:.1f} s to become relay 0's tip;"
        f" {output('relay-0').splitlines()[-5:]}"
    ),
)
