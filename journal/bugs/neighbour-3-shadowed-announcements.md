# neighbour-3: one relay's announcements hid the honest ones behind a server

**Found by** a model tester.

**How it showed.** A relay announced each true tip and inventory with height 0, and attested an old tip. The server's clients got no block and stayed `fresh`.

**Cause.** `Watchers` took announcements for the same if inventory and tip agreed, and kept the first. The marks in a poll and `HeaderSync`
compared no more than that either. A server asked only its nearest relay for attestations.

**Fix.** `mark_of` covers all of the holdings, and all three use it. A server keeps each signer's copy and chooses among them by lot, so a revoked key
shadows nothing. It drops what its own headers or bytes contradict, and rations waves for each relay. It asks the relay that has not lately
attested less than it had itself. The work that `NeighbourSide` has forwarded is kept for each relay, so that one false claim hides no others.

**Cost.** Marks differ from those of earlier releases, so between an old and a new client each poll draws the current `Have` again.

**Tests.** `tests/cases/one_relay_shadows_honest_announcements.py`, `Strangers.HoldingsThatDifferOnlyInTheirSideBlocksAreBothPassedOn`.
