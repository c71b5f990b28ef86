# bridge-132: with bcoin as the validator, emptying relays in turn lost a saved block

**Fixed.** **Found by** a model tester.

**How it showed.** A block was saved as the tip, and a longer branch replaced it. After each of two relays had been emptied, neither held
it.

**Cause.** The node had validated the block, but only Bitcoin Core can show that of a side block. So the emptied relay withheld it.

**Fix.** `ValidatedLog`, in `floor_dir`, notes a digest of each block that the node has shown on its active chain, and keeps those that were
replaced. A peer's word still counts for nothing. It does not cover a relay that loses `floor_dir` too, or blocks that were replaced before
it had the log: those are part of bridge-12.

**Cost.** A new file of 144 KiB and 36 bytes for each replaced block. One SHA-256 of each block, and a sync for each replaced one.

**Test.** `Cases.validator_forgets_replaced_blocks`, `ValidatedLog.*`.
