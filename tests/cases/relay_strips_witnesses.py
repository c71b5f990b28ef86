#!/usr/bin/python3
"""A lying relay must not be able to pass off a block without its witnesses (P5), on a roster as
`init` writes it for regtest.
"""
from kit import chain, wire
from kit.harness import DIR, init, sha2, until, verdict
from kit.neighbours import stripped, tip_of


class Liar(wire.StandInRelay):
    asked = 0

    def on_other(self, kind, payload, send):
        if kind in (wire.REQUEST, wire.ARCHIVE_REQUEST) and payload[:32] == sha2(new.raw[:80]):
            self.asked += 1


init()
old = chain.mine(chain.GENESIS)
spend = chain.spend([old.coinbase.coin(0)], [chain.COIN])
new = chain.mine(old, [spend])
liar = Liar(0, [old.raw], 1, 4)
wire.follow("client", "--blocks", DIR / "blocks")
assert until(lambda: tip_of("client") == old.hash, 15)
liar.blocks.append(stripped(new, spend))
assert until(lambda: liar.asked, 15)
file = DIR / f"blocks/{new.hash}.raw"
verdict(not until(file.exists, 3), f"the client has the stripped block: {file.exists()}")
