#!/usr/bin/python3
"""A relay that was stopped for longer than its validating node keeps blocks must catch up, with its
disk intact (C9, B1, C12).

Each relay has a real bcoin that keeps the last 20 blocks. Relay 0 is stopped for 41 blocks,
which its node gets from other peers. One of them has an ordinary witness spend. --control lets
the nodes keep all blocks. 9eb7dc3 passes.
"""
import signal
import time

from kit import bridges
from kit.bridges import give, node, relay_height, save, stop, validate_by
from kit.chain import COIN, empty_chain, mine, spend
from kit.harness import CONTROL, init, known_bug, ready, relay, run, settings, until, verdict

known_bug("bridge-11")

bridges.NODE_JS = bridges.NODE_JS.replace(
    "const node =",
    (
        "Object.assign(bcoin.networks.regtest.block, {keepBlocks: 20, pruneAfterHeight: 100});"
        " const node ="
    ),
).replace("memory: true,", "memory: true, prune: %s," % ("false" if CONTROL else "true"))
init()
relays = []
for i in range(2):
    node(9000 + i)
    validate_by(i, 9000 + i)
    relays.append(relay(i))
assert ready()
main = empty_chain(439)
assert save(main).returncode == 0  # bcoin takes witnesses from height 432
stop(relays[0], signal.SIGTERM)
pay = mine(main[-1], [spend([main[0].coinbase.coin(0)], [COIN])])
late = [pay] + empty_chain(40, pay)
give(9000, late)
save(late, timeout=2)
assert until(lambda: relay_height(1) == 480, 10)
relay(0)
good = until(lambda: time.sleep(0.3) or relay_height(0) == 480, 30)
verdict(
    good, " ".join(run("tessera-relay", "status", "--config", settings(0)).stdout.splitlines()[:2])
)
