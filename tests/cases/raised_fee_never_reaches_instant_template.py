#!/usr/bin/python3
"""`prioritisetransaction` takes effect in instant templates within 30 s. A pool's bcoin has a
backlog of over three blocks, and its operator raises a cheap transaction above all others. After
35 s, the instant template on a rival's block must have that one, as the node's own template has.

With --control the mempool has only two blocks' worth, so the transaction still fits no block unless
it is raised.
"""
import time

from kit.bridges import call
from kit.free_coins import Tx
from kit.harness import CONTROL, verdict
from kit.lending import BRIDGE, NODE, Pool, txids
from kit.pools import template

NOTE, WAIT_S = b"\x6a\x4e" + (90_000).to_bytes(4, "little") + bytes(90_000), 35
pool = Pool()
backlog = [Tx([pool.coins.pop()], 900_000, note=NOTE) for _ in range(22 if CONTROL else 40)]
cheap = Tx([pool.coins.pop()], 200_000, note=NOTE)
pool.send([*backlog, cheap])
pool.held.await_reading()
assert cheap.id not in txids(pool.on_rivals_block(lambda: template(BRIDGE)))

assert call(BRIDGE, "prioritisetransaction", cheap.id, 0, 10**8) is True
time.sleep(WAIT_S)
instant = txids(pool.on_rivals_block(lambda: template(BRIDGE)))
own = txids(template(NODE))
assert instant and cheap.id in own
verdict(
    cheap.id in instant,
    f"{WAIT_S} s after it was raised by a whole coin, the transaction is in the node's template,"
    f" and {'in' if cheap.id in instant else 'not among'} the {len(instant)} of the instant one",
)
