# hidden-15: an address that reached only neighbours kept a pool `stale`, although another heard every relay

Rank 2. **Found by** a model tester.

**How it showed.** A pool came back after 400 blocks, of which the relays kept 100. One of its addresses was cut off from the relays, and worked through a
neighbour. The other heard them all. After 70 s the pool had told no gap, and was `stale`. Either address could be the one that was cut off.

**Cause.** A block was given up for the user once every address with a way had given it up. An address with no relay in reach gives nothing up.

**Fix.** Such an address has no say once another, which has given blocks up, has heard every relay for 20 s. By then a relay that has just come back has ended
the verdicts that it can.

**Rejected.** Giving it no say at all. In a hijack the public address may reach only a relay that has pruned, while the neighbours bring the blocks from the others.

**Limit.** While some relay is out of every address's reach too, the pool still waits for the neighbours, and stays `stale`.

**Test.** `Cases.hidden_neighbours_hold_back_gap`, which failed before in both variants.
