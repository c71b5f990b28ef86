# bridge-605: the report called the bridge first although one node had the block before

- **Found by:** a model tester.
- **How it showed:** The pool's first node had six blocks 0.5 s before any relay. With a spare, `bridge_first` was 6, and without it 0.
- **Cause:** It was enough that any node took the block from the bridge.
- **Fix:** No node may have had it before. With several calls under way, the verdict waits up to a second for their answers.
- **Test:** `Cases.report_credits_bridge_for_spare`, which failed in three runs of three before.
