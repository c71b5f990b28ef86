# hidden-176: a pool's cut-off address went on trusting a removed relay

**Found by** a model tester.

**How it showed.** The pool reported the new serial, and later took the removed relay's invalid
block as its tip.

**Cause.** Each address is a client with a roster of its own, and they shared only a reloaded file.

**Fix.** An edition that one has taken passes to all at once, also at a start.

**Cost.** Whoever has an edition before all others can give it to one suspect, and see whether the
pool's public address takes it.

**Test.** `Cases.edition_stays_at_one_address`.
