# client-5453: a keeper that its peers do not hear gets no reprieve (open)

- **Found by:** a model tester.
- **How it showed:** The only keeper lost its mesh links for 25 s, while its path to the client dropped large datagrams. The client told a `gap` after 11 s. The blocks came when the fault ended.
- **Cause:** `Tracker::give_up` takes a relay that answers, sends nothing, and is not heard by its peers for a liar ([why](../slow-is-not-gone.md)).
- **Why it is open:** The client sees the same in `Cases.liar_blocks_catch_up`, which demands the gap within 45 s. Without the exception one lying relay holds up a catch-up for ten minutes, and that test's limit would have to go.
- **Test:** `Cases.lone_keeper_is_skipped_at_once`, expected to fail.
