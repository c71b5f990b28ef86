#!/usr/bin/python3
"""A dark pool stays dark, and no block after its cut may be counted. Of 350 listed pools, one with
60% is cut off. Closed pools that are listed before it are then removed by signed editions. The
exchange must go on holding.

--control: the closed pools are listed after those that run.
"""
import ctypes
import os

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, listed, start_relays
from kit.harness import CONTROL, DIR, ROSTER, until, verdict
from kit.neighbours import RELAYS, cut
from kit.operators import edit, give_own_rosters, keygen, publish, sign
from kit.wire import call

LARGE, closed, mining = "127.1.0.1", [f"closed-{n}" for n in range(5)], ["large", "north", "south"]
listed(3, *(mining + closed if CONTROL else closed + mining))
with ROSTER.open("a") as roster:
    for n in range(341):
        key = call("crypto_sign_seed_keypair", 32, ctypes.create_string_buffer(64), os.urandom(32))
        roster.write(f'\n[[pool]]\nname = "idle-{n}"\nkey = "{key.hex()}"\n')
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
give_own_rosters(3)
start_relays(3)
pools = [Pool(name, "--bind", f"127.{1 + n}.0.1") for n, name in enumerate(mining)]
assert are_fresh(*pools)
blocks = chain.empty_chain(56)
for block in blocks[:50]:
    pools[(0, 0, 0, 1, 2)[block.height % 5]].mine(block)
exchange = Exchange(51)
assert exchange.shows(20, safe_height=50, hold=None), exchange.risks()

cut(LARGE, RELAYS)
assert exchange.shows(40, hold="dark_mining"), exchange.risks()
seen = len(exchange.risks()) - 1
pools[1].mine(*blocks[50:])
for pool in closed:
    edit(ROSTER, "remove", "--pool", pool)
    publish(0, range(3))
until(lambda: exchange.risks()[-1][1] > 50, 25)
told = exchange.risks()[seen:]
verdict(all(height == 50 and hold for _, height, _, hold in told), told)
