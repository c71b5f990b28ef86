#!/usr/bin/python3
"""One lying relay makes no block safe. Of two relays, one gets a new disk. The other's record then
gives it all of a pool's 60 blocks as those of another, with no signature. The large pool is cut
off, a deposit gets six blocks, and that pool returns with a branch that undoes them.

--control: the honest relay keeps its disk.
"""
import shutil
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, ready, relay, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import home, stop
from kit.wire import siphash, u64

LARGE, CLAIM_BYTES, OFFER = "127.1.0.1", 113, 1


def mark_of(name):
    return u64(int.from_bytes(siphash(bytes(16), name), "little") | 1)


def falsify(file):
    record = bytearray(file.read_bytes()[:-8])
    for at in range(len(record) - 100 * CLAIM_BYTES, len(record), CLAIM_BYTES):
        if record[at + 36 : at + 44] == mark_of(b"large"):
            record[at + 36 : at + 44], record[at + 48] = mark_of(b"small"), OFFER
    file.write_bytes(record + siphash(u64(3) + u64(0), bytes(record)))


listed(2, "large", "small")
relays = start_relays(2)
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
old = chain.empty_chain(100)
for block in old:
    (large if block.height % 5 < 3 else small).mine(block)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()
time.sleep(3)

stop(relays[0])
falsify(home(0) / "data/miners")
relay(0)
assert ready(30, 2)
stop(relays[1])
if not CONTROL:
    shutil.rmtree(home(1) / "data")
relay(1)
assert ready(30, 2)
time.sleep(3)

cut(LARGE, RELAYS)
time.sleep(23)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
small.mine(*paying)
credited = until(lambda: exchange.has_credited(deposit), 10)
dark = [network_at(i)["dark_mining_percent"] for i in range(2)]
heal()
large.mine(*rival)
assert exchange.has_tip(rival[-1], 30)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), "dark in the cut:", dark))
