# bridge-4: calls and blocks were altered on their way

- **Found by:** A model tester.
- **How it showed:** Amounts got more digits, outputs were reordered, and an added nonce spoilt a valid block.
- **Cause:** Calls were parsed and written anew. An unknown `witness_time` was read as always in force.
- **Fix:** Members are passed on as written, with exactly one `method`. Where either form of a block may be valid,
  the node gets the pool's bytes, and the relays get the other form after a rejection.
- **Cost:** A second submission for such a block before activation.
- **Tests:** `calls_altered_on_the_way`, `nonce_added_before_segwit`,
  `PoolCall.IsPassedOnAsItIsWrittenButWithOneMethod`.
