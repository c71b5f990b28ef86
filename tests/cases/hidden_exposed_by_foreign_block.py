#!/usr/bin/python3
"""Only a pool's own block may cost it its hidden address (K33).

The pool's public address is hijacked. Its node gets a block from another peer, perhaps the
hijacker, and the relays lack it. With --control the relays have it first.
"""
import time

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    known_bug,
    output,
    start,
    until,
    verdict,
)
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays
from kit.peer_node import PeerNode

known_bug("hidden-6")
PUBLIC, HIDDEN = "127.9.0.2", "127.7.0.9"
relays()
flags = "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN
start("pool", "tessera-client", "bridge", "--roster", ROSTER, *flags)
assert until(lambda: "fresh" in output("pool"), 30)
node = PeerNode()
node.connect()
assert until(lambda: node.links, 30)
cut(PUBLIC, RELAYS)
assert until(lambda: "route: hidden" in output("pool"), 30)

foreign = chain.mine(chain.GENESIS)
if CONTROL:
    submit_all([foreign])
    time.sleep(2)
node.take(foreign.raw)
exposed = until(lambda: "exposed" in output("pool"), 15)
verdict(not exposed, [line[24:] for line in output("pool").split("\n") if "exposed" in line])
