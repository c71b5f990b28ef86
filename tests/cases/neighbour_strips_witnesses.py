#!/usr/bin/python3
"""A neighbour must not be able to give a wrong block: the bytes must match the digests that a relay
signed.

With no `witness_time`, a rogue neighbour passes on the relay's signed announcement, but describes
and serves the block without its witnesses. The client also has an honest neighbour, whose link
is down for those seconds. With --control the rogue uses the true body. With --rival the block
loses a race, so that no relay signs its size.
"""
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, NEVER, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, Forger, cut, relays, stripped, tip_of, uncut
from kit.wire import follow


# Variant: --rival

relays(witness_time=NEVER)
old = chain.empty_chain(110)
submit_all(old)
rogue = Forger(("127.0.9.1", 8405))
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 8)
cut("127.0.2.1", RELAYS)
follow(
    "client",
    "--bind",
    "127.0.2.1",
    "--neighbour",
    "127.0.1.1:8405",
    "--neighbour",
    "127.0.9.1:8405",
    "--blocks",
    DIR / "blocks",
    "--history",
    0,
)
assert until(lambda: state("client") == "fresh", 8)
spend = chain.spend([old[0].coinbase.coin(0)], [chain.COIN])
new = chain.mine(old[-1], [spend])
if "--rival" in sys.argv:
    submit_all([winner := chain.mine(old[-1], tag=1)])
    assert until(lambda: tip_of("client") == winner.hash, 5)
file = DIR / f"blocks/{new.hash}.raw"
rogue.height, rogue.body = new.height, new.raw if CONTROL else stripped(new, spend)
cut("127.0.2.1", "127.0.1.1")
submit_all([new])
until(file.exists, 4)
uncut("127.0.2.1", "127.0.1.1")
assert until(file.exists, 10)
time.sleep(5)
got = file.read_bytes()
verdict(
    got == new.raw,
    (
        f"its file has {len(got)} bytes and the block {len(new.raw)}; the client is"
        f" {state('client')}"
    ),
)
