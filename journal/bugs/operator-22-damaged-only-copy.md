# operator-22: a damaged only copy of an old block kept a returning relay behind for good

Rank 2. **Found by** a model tester.

**How it showed.** One bit of block 60 flipped at the only relay that had not pruned it. A relay that returned stayed at 59 of 421. A snapshot
and a reload changed nothing.

**Cause.** The holder answered that it could continue that chain, although it knew of the damage. So the asker never counted as stranded.

**Fix.** Damage on the best chain that has not been mended in 10 s is a hole, and a relay says "no" to an asker whose next block is that one.
A quicker "no" could cost the asker its history.

**The first fix** said "no" anywhere below a hole. A model tester showed a relay on a slow link that then took the snapshot 200 blocks too early, and gave up
the only copy of block 1, although another peer could have filled the hole. The second left a relay stuck whose tip was a race's loser just below the hole, since it
named only its own best chain. It now also names its highest block of the peer's.

**Tests.** `Cases.damaged_history_blocks_snapshot`, also with `--loser`, and `Cases.far_damage_drops_history`.
