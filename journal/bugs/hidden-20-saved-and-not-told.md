# hidden-20: a pool that heard two relays at a hidden address was not told `saved`

**Found by** `tessera-sim --pools`, in about one seed of 500. It was a part of [test-3](test-3-relaxed-checks.md).

| Seed | Cause | Fix |
|---|---|---|
| 661001477 | An announcement counted only if its client was `fresh` at the moment it came. One that brings the block that the client lacks often finds it `stale`. | Each relay's last word is judged whenever the client is `fresh`, against the clocks as they are then known. Two tables went. |
| 910869 | A descendant stood for a block only if that had had the most work. So the middle of a side branch never counted. | A block whose header the pool did not know is new too. |
| 661002280 | A relay that answers offers counted only by its receipts, and these all came too late to count. | Once it has given a receipt, however late, its announcements count. |

**Tests.** `Seed.ThatOnceFailedTellsAHiddenPool…`, and `Hidden.NorDoesOneThatIsOutWhenItsLineFindsANeighbour`, which was expected to fail.
Of 1,500 further seeds, three showed it before and none after. In them 2,738 blocks left from a hidden address before, and 2,741 after.

**What is left** cannot be had without exposing an address, since only a receipt would tell: one of just two relays lies in its announcements (910910, 661002003), or the word of only one relay ever comes (910455).
