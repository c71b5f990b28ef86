# operator-3300: one peer could mislead an emptied relay about dark mining

- **Found by:** reading, and then a model tester with a lying relay on real processes, before any release.
- **How it showed:** An emptied relay took the pools from the first record that it fetched, of the peer that claimed the longest uptime. Two findings of three were then false. With 60% cut off, the hold ended and the safe height went from 10 to 27. The other way round, a dead pool of 1% read as 100%. A relay with an old disk asked nobody.
- **Fix:** After each start a relay asks every peer for its table of pools, and signs nothing until it has weighed them (`overview/miners_exchange.h`).

| Way | Verdict |
|---|---|
| Fetch three whole records | No new message. But each is megabytes, and a giver keeps its copy while anyone asks, so a liar could keep the honest copies old. |
| The median table, or each pool's median entry | A liar can be in the middle with its share, and lie about when the pool was heard, or how its signs are dated. |
| **Each figure's median, from pages that are made when asked** | Chosen. |

With two tables it takes the worst of each figure, and says nothing while they differ on a twentieth of the power that it does not hear. A relay that has not
caught up gives only what it had stored, so emptied relays are no witnesses for each other.

- **Wrong at first:** With both honest relays of three emptied, the tester's liar was the only witness, and ended the hold. `pool_percent` now counts as a second table then.
- **Limits:** Without `pool_percent` that one witness was still believed, until [operator-3900](operator-3900-last-record-sets-the-shares.md). A peer that comes within ten minutes is still weighed. With three relays, a liar beside an emptied one can keep exchanges at `dark_unknown`, by overstating a pool that is dark, until that is heard, is taken off the roster, or a day has passed. Four relays are enough against that.
- **Tests:** `Returning.*`, `DarkMining.ARelayWithAnOldOrEmptyDiskCatchesUp…`, `Cases.deposits_held_beside_a_liar`.
