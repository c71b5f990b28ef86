#!/usr/bin/python3
"""A relay that was stopped for longer than its validating node keeps blocks must catch up, with its
disk intact (C9, B1, C12).

Each relay has a real bcoin that keeps the last 20 blocks. Relay 0 is stopped for 41 blocks,
which its node gets from other peers. One of them has an ordinary witness spend. --control lets
the nodes keep all blocks. With --stripped, relay 0 is first given that block without its witnesses,
while its peer is down. It must serve only the true bytes.
"""
# Variant: --stripped
import signal
import sys
import time

from kit import bridges
from kit.bridges import give, node, relay_height, save, stop, validate_by
from kit.chain import COIN, Block, empty_chain, mine, spend
from kit.harness import (
    CONTROL,
    DIR,
    NEVER,
    ROSTER,
    init,
    ready,
    relay,
    run,
    settings,
    start,
    until,
    verdict,
)
from kit.operators import add_setting

bridges.NODE_JS = bridges.NODE_JS.replace(
    "const node =",
    (
        "Object.assign(bcoin.networks.regtest.block, {keepBlocks: 20, pruneAfterHeight: 100});"
        " const node ="
    ),
).replace("memory: true,", "memory: true, prune: %s," % ("false" if CONTROL else "true"))
init(witness_time=NEVER)
relays = []
for i in range(2):
    node(9000 + i)
    validate_by(i, 9000 + i)
    add_setting(i, "trust_only_holder = true")
    relays.append(relay(i))
assert ready()
main = empty_chain(439)
assert save(main).returncode == 0  # bcoin takes witnesses from height 432
stop(relays[0], signal.SIGTERM)
payment = spend([main[0].coinbase.coin(0)], [COIN])
pay = mine(main[-1], [payment])
late = [pay] + empty_chain(40, pay)
give(9000, late)
# One relay saves nothing, so each try ends at its timeout, perhaps with blocks still unsent.
assert until(lambda: relay_height(1) == 480 or not save(late, timeout=2), 60)
stripped = "--stripped" in sys.argv
if stripped:
    stop(relays[1])
relay(0)
if stripped:

    def bare(tx, witness_bytes):
        return tx.raw[:4] + tx.raw[6 : -4 - witness_bytes] + tx.raw[-4:]

    raw = pay.raw[:81] + bare(pay.coinbase, 34) + bare(payment, len(payment.raw) - 84)
    offered = []
    assert until(
        lambda: offered.append(save([Block(pay.hash, pay.height, raw)], timeout=2))
        or "cannot show its copy" in offered[-1].stdout + offered[-1].stderr,
        20,
    ), offered
    relays[1] = relay(1)
good = until(lambda: time.sleep(0.3) or relay_height(0) == 480, 30)
if good:
    assert ready()
    stop(relays[1])
    flags = "--history", 41, "--blocks", DIR / "blocks"
    start("follower", "tessera-client", "follow", "--roster", ROSTER, *flags)
    good = until(
        lambda: [file.read_bytes() for file in DIR.glob(f"blocks/{pay.hash}.raw")] == [pay.raw], 30
    )
verdict(
    good, " ".join(run("tessera-relay", "status", "--config", settings(0)).stdout.splitlines()[:2])
)
