# test-5515: a bridge was once sent a whole block whose transactions it had

- **Found by:** `Bridge.APoolsBlockReachesNodesThatKnowItsTransactionsInFewBytes`, in one of eight runs. It counted 71,454 bytes for a bound of 15,000.
- **Cause (read, and not confirmed):** A bridge asks for sketches in place of whole blocks only at the review after its first transaction, up to 0.85 s later. The test did not wait for that. The race of [relay-44](relay-44-pool-pushed-known-block.md) would look the same.
- **Fix:** The test waits 2 s after that transaction. Its bound is unchanged.
