# operator-17: emptying relays with `retain_blocks` lost blocks that they were to retain

Rank 1. **Found by** a model tester.

**How it showed.** Three relays had `retain_blocks = 100000` and 300 blocks, and the roster still named a snapshot. After each had been
emptied in turn, 200 saved blocks were on no disk.

**Cause.** The fix of operator-4 spared only relays without `retain_blocks`. Any other jumped to the snapshot, however much it was to keep.

**Fix.** Only a new relay jumps at once. One whose floor's copy shows that it has held blocks replays them, unless the snapshot lies below all
that it is to retain, or no peer can continue its chain.

**Wrong guess.** The test at first passed without the fix. On a busy machine relay 0 made its snapshot before it had all 300 blocks, so no peer had
that snapshot. It now waits for them.

**Two faults of the first fix,** found by another model tester. While the peer with the history was down for 5 s, an emptied relay took a pruning peer's "no"
for the last word; it now waits for every peer, as does any that would give up blocks that it is to retain. And a relay counted as emptied for as long as its first run
lasted, so after a long cut it jumped to a snapshot, even one on a lost branch; that now ends when it first advertises.

**Two of the second,** found by a third. A restart in the middle of a refill ended the waiting; a refill is now known by a floor above the tip. And a deep snapshot was taken even from a lost branch;
a peer must now say that it can go on from there.

**Tried and undone.** That tester also saw the relay wait for as long as one mesh link was down. So a peer that had answered its resync only through others was not awaited.
A fourth tester then lost the old blocks to a cut of 10 s. Waiting is the lesser harm, and the test of the link now asks for it.

**Cost.** An emptied relay whose peers in reach have pruned waits until it hears the others, unless the snapshot is `retain_blocks` deep. Such a relay replays the whole chain if the snapshot is shallow. A server that is replaced together with `floor_dir` still counts as new.

**Tests.** `Cases.emptied_relays_lose_history/--retain`, `Cases.emptied_while_holder_restarts`, `Cases.emptied_relay_meets_fault`, `Cases.cut_off_relay_jumps_to_snapshot`;
`Cases.emptied_relay_uses_deep_snapshot` for the quick start that remains.
Three cases that emptied a relay to have it start from a snapshot now remove the floor's copy too.
