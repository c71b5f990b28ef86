#!/usr/bin/python3
"""A pool keeps its share when it is removed from the roster and added again with a new key, as
docs/roster.md says for a stolen one. It has mined 60% of 100 blocks, and is then cut off. An
exchange must count no later block.

--rename: it keeps its key, and gets another name.
"""
# Variant: --rename
import sys

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, listed, start_relays
from kit.harness import DIR, ROSTER, verdict
from kit.neighbours import RELAYS, cut
from kit.operators import edit, keygen, reload, stop

LARGE = "127.1.0.1"


def reload_all():
    for i in range(3):
        reload(i)


listed(3, "large", "small")
start_relays(3)
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
blocks = chain.empty_chain(106)
for block in blocks[:100]:
    (large if block.height % 5 < 3 else small).mine(block)
stop(large.process)
if "--rename" in sys.argv:
    ROSTER.write_text(ROSTER.read_text().replace('"large"', '"renamed"'))
else:
    edit(ROSTER, "remove", "--pool", "large")
    reload_all()
    (DIR / "large.key").unlink()
    edit(ROSTER, "add-pool", "--pool", "large", "--key", keygen(DIR / "large.key"))
reload_all()
assert are_fresh(Pool("large", "--bind", LARGE, label="again"))
exchange = Exchange(101)
assert exchange.shows(30, safe_height=100, hold=None), exchange.risks()

cut(LARGE, RELAYS)
small.mine(*blocks[100:])
verdict(exchange.shows(40, safe_height=100, hold="dark_mining"), exchange.risks())
