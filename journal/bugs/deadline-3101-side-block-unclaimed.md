# deadline-3101: no neighbour claimed a side block

- **State:** Closed.
- **Found by:** a trace of the last clients of `whole-network` at a 35th.
- **How it showed:** Leaves asked the relays for the gaps of a race's loser, and queued there for up to 2.4 s. All of their parents had it.
- **Cause:** A Have claims only a tip. A StripeFollows claims any block, but narrow and wide lines get theirs before the parent has filled its own gaps.
- **Fix:** A server that gets the block tells the leaves that have had their stripes of its large head.
- **Test:** `Herd.ALeafTakesThatFromItsNeighboursForASideBlockToo`.
