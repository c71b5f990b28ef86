# neighbour-4: a server did not pass on blocks that it had evicted, or that no announcement named

**Found by** two model testers.

**How it showed.** A client that was away for 70 MB of blocks never got the oldest. Of 12 rivals it got 8. After a shorter branch had won, the
server downloaded its own tip without end.

**Cause.** The stock evicted by height, even the block just added, and fetched again only the 15 below the tip. An announcement names eight side
blocks, and the rest were read only from a relay.

**Fix.** The stock evicts by work, and never what it would fetch again at once. `Backorders` fetches any other block when a neighbour asks about it.
`UnnamedSides` reads a neighbour's headers, and gets a relay's receipt for each side block among them, with messages that released servers and relays know.

**Wrong guess.** Keeping the announcements that named each side block fails when the server itself learned of one from a relay's headers.

**Cost.** A server holds up to 32 MB more, and may download as much in a day as it may send.

**Tests.** `tests/cases/`: `server_forgets_owed_blocks`, `chain_misses_rivals`, `shorter_branch_server_fetches_for_ever`.
