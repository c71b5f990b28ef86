# ledger-1303: a relay believed the only holder of a block about its witnesses

- **Found by:** A model tester, in the manual's table of guesses. `Cases.validator_pruned_only_holder/--silent` had required it.
- **How it showed:** The node had pruned a block from before `witness_time`, and could not say when BIP 141 began. The relay served the one peer's
  body, also when that was false, which breaks P5.
- **Fix:** It withholds the block, and its status names `trust_only_holder`, with which the operator takes that risk.
- **Cost:** With two relays, one that catches up across such a block waits for its operator. It takes a pruning node and an open `witness_time`.
- **A wrong first try:** Refusing every single vote also stopped a tie between two peers, which witnesses of spends settle.
  `Cases.validator_pruned_lying_peer` showed that.
- **Tests:** That case's variants. Two more cases of pruning nodes and two relays now have the setting.
