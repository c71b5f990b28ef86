#!/usr/bin/python3
"""A relay that lacks no block must advertise within 3 s of a restart, whatever its blocks hold.

The chain has 1,900 valid blocks of 1.5 MB that change few coins: their bytes are outputs of
another script than P2WPKH. Needs 3.5 GB of disk.

--control: every tenth block makes 48,000 coins instead, with the same size.
"""
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, init, output, ready, relay, settings, verdict
from kit.meters import coinbase_block, like_tessera, submit_all
from kit.stores import height, stop

OTHER = chain.u64(1) + chain.sized(b"\x51\x20" + bytes(32))  # A taproot output.
PLAIN, COINS = OTHER * 34_800, chain.outputs([1]) * 48_000
init()
like_tessera()
ROSTER.write_text(
    ROSTER.read_text().replace("max_block_weight = 0", "max_block_weight = 0\nhalving_interval = 0")
)
settings(1).write_text(settings(1).read_text() + "retain_blocks = 100\n")  # Only to spare the disk.
relays = [relay(0), relay(1)]
assert ready()
tip = chain.GENESIS
while tip.height < 1900:
    made = []
    for _ in range(50):
        coins = tip.height < 8 or (
            CONTROL and tip.height % 10 == 0
        )  # The first eight give the relay a coin database.
        made.append(
            tip := (
                coinbase_block(tip, COINS, 48_000) if coins else coinbase_block(tip, PLAIN, 34_800)
            )
        )
    submit_all(made)
time.sleep(1)

took = []
for _ in range(2):
    stop(relays[0], 0)
    began, relays[0] = time.monotonic(), relay(0)
    assert ready(90) and height(0) == tip.height
    took.append(round(time.monotonic() - began, 1))
verdict(
    min(took) < 3.3,
    (
        f"two clean restarts took {took} s until it advertised;"
        f" {[line for line in output('relay-0').splitlines() if 'MB read' in line][-1]}"
    ),
)
