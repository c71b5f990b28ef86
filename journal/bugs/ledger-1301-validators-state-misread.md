# ledger-1301: a validator that was behind, failing, or had found a fault was taken to hold a race's loser

- **Found by:** A model tester, with a stand-in for Bitcoin Core. The last form was found by reading. No real Core was run. The five states of
  `getchaintips` were checked against [its manual](https://bitcoincore.org/en/doc/28.0.0/rpc/blockchain/getchaintips). That `submitblock` answers
  `inconclusive` above a gap is from memory of its source.

| How it showed | Cause | Fix |
|---|---|---|
| An invalid block, two below the tip, stayed unjudged and kept `holding_back` at 1. | A side block was never sent again, and the node lists only a branch's end. | Side blocks are sent again when the node has one more invalid branch. |
| A node that had only headers raised no alert, while no block could pass. | `headers-only` counted as a side branch. | A block that has more work than the node's tip and is not on its chain means that the node is behind. So does that state, where the node shows no work. |
| A node that could not read a header could have a valid block condemned as "discarded", or called a side block. | Errors -1 and -32603 were taken for "not found" and "not in the main chain" by their codes. | Their words must say so too. |

- **A first fix that was too narrow:** Sending again only the ancestors of a block that the relay had seen marked, and reading only `headers-only`.
  Both miss a node whose own peers have brought it later blocks or headers, since the relay's block then ends no branch.
- **What held:** Any error of `submitblock` but -22, such as -25 on a full disk, was already no verdict. It now has a test.
- **Tests:** `Cases.invalid_fork_stays_unjudged_with_core`, `Cases.node_with_bare_headers_raises_no_alert`, each with a variant;
  `RpcValidatorTest.ANodeThatCannotReadAHeaderHasNotPlacedTheBlock` and `.TheNodesOwnFailureIsNoVerdict`.
