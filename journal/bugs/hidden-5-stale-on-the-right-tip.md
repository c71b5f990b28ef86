# hidden-5: a pool was `stale` on the right tip

**Found by** model testers, in two ways.

| How it showed | Cause |
|---|---|
| A bridge that had been stopped for 150 blocks, and had only a neighbour at its hidden address, was never `fresh`. | A bridge owes no missed blocks, but only the public address's record was cleared. |
| After a shorter branch had won below its checkpoint, a pool was `stale` until the next block. | `JointChain` counted blocks as missing that it asked for only once for each tip. |

**Fix.** That of hidden-1: every address starts from the user's record, and `JointChain` keeps no list of missing blocks.

**Tests.** `Cases.hidden_bridge_owes_old_blocks`; `Cases.shorter_branch_hidden_address_stale`, which depends on timing
and did not always fail before.
