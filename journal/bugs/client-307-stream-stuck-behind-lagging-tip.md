# client-307: a new stream connected nothing behind a lagging tip

- **Found by:** A model tester, once, under random faults.
- **How it showed:** `follow --ordered --after HASH --from 492`, with no state, started during a burst. It told tip 456 and then 620, and stayed `stale` with no `connect`.
- **Cause:** The first tip made the start fall to 457. Blocks are wanted by going down from each new tip, as far as the first that is held or wanted already. Another relay's headers had listed those from 492 before its tip connected, so nothing ever led to 457 to 491.
- **Fix:** Whenever the best tip moves up, each block between it and the last is looked at.
- **Test:** `Cases.stream_begins_above_lagging_tip` and `CompleteWork.WantsAllBetween*`. The model of `Deliveries.FollowTheModel` now has named starts and listed headers.
