# client-307: a new stream once connected nothing behind a lagging tip

- **Found by:** A model tester, once, under random faults. It is open.
- **How it showed:** `follow --ordered --after HASH --from 492`, with no state, started during a burst of 500 blocks while relays were being killed. It told tip 456 and then 620, and stayed `stale` with no `connect` for the 40 s that were watched after all relays were back.
- **Cause:** Unknown. Its start had probably fallen to 457, and those blocks were never told.
- **Fix:** None. 160 such starts beside a relay that stood at 456, most of them during a burst, all connected every block.
- **Test:** None.
