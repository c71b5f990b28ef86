# bridge-128: a pool's report left out losses, and made one of a gain

**Fixed.** **Found by** a model tester.

**How it showed.** Of four blocks that came late after a cut, it had one. With `--node-rpc` alone it never counted another peer as first. A
gain of 2 s showed as -2,020 ms when the node took the lent block and its child together.

**Cause.** Only announced tips were recorded, and a record without a height was dropped, as that of a loan on a block that no relay kept. A
"duplicate" counted only beside an announcement at the peer port. A loan was confirmed only by a node whose tip was that very block.

**Fix.** Each block that joins the best chain is recorded, and each loan has its height. A "duplicate" to the first call counts, unless the
block is the tip at the start. A descendant confirms a loan, and the node is asked where the relays do not know its tip.

**Test.** `Cases.report_omits_late_blocks`, `Cases.report_misses_other_peer_by_rpc`, `Cases.report_turns_gain_into_loss`.
