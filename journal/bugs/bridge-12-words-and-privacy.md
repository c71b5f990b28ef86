# bridge-12: unknown words condemned blocks, private transactions were marked public, and Java hung

- **Found by:** The journal, and a model tester for the node that is connected twice.
- **How it showed:** With two connections to its bridge, 39 or 40 of a private node's 40 transactions reached a
  plain client. Java 17 never returned from a 401 to a request with `Expect`.
- **Cause:** Any `bad-` was a fault. Any second connection, or no `--node-rpc`, counted as a public node. Java
  hangs on a body in place of `100 Continue`: against a stand-in server it hung with one, and returned without.
- **Fix:** Only known words are faults. Transactions are public only while `getpeerinfo` lists a peer that is no
  bridge. Such a refusal has no body.
- **Cost:** A pool without `--node-rpc` no longer adds to forecasts.
- **Tests:** `private_node_counted_twice`, `AheadSender.*`,
  `RpcValidatorTest.UnknownWordsCondemnNothingUnlessTheNodeMarksTheBlock`,
  `HttpConnection.AsksForThePasswordBeforeTheBody`.

## A race's loser

A relay serves nothing that its node has not validated, and a node validates only what becomes its tip. So a loser was withheld.

**Fix, for Bitcoin Core.** If the loser's branch has as much work as the node's tip, the relay calls `preciousblock` for it and then for that
tip. Core has then validated the branch, and lists it as a `valid-fork`, or as `invalid`. The tests use a mock (`RaceInCore.*`). A model tester confirmed it on Litecoin Core 0.21,
and found that of a branch which the node had validated earlier only the end counted. Now its ancestors do too.
It costs the node two reorganisations for each race.

**Otherwise it is "not judged".** bcoin and btcd cannot be made to validate a loser, nor Core one with less work. The submitter used to wait for its
whole timeout. Now the end of a branch gets that result once every relay has withheld it or, for one of them, given a receipt; or 2 s after two
have. Two are needed so that one liar cannot end an upload. `submit` then says the same of the ancestors that those relays withhold. Only the caller
knows that no child is at hand, so it says so by `SubmitOptions::ends_branch`: ending the other blocks early would break a large branch.

A losing branch of over 256 MiB can still take one timeout, if a relay lags and so misses blocks that were set aside. So do the ancestors of a
loser that a bridge has from its node.

These ways to a verdict were weighed:

| Way | Why not |
|---|---|
| `getblocktemplate` in `proposal` mode, and bcoin's `verifyblock` | They judge only a child of the tip. |
| `invalidateblock` on the winner, then `reconsiderblock` | If the relay dies in between, the operator's node holds the best chain for invalid. |
| One batch that outlives the relay: `invalidateblock` and `reconsiderblock` on the winner, `verifyblock` on the loser, and both submitted again | Tried on bcoin 1.0.2, where it judged two valid losers and an invalid one rightly. But each time bcoin dropped all its side blocks, and then refused the child of an earlier loser as `bad-prevblk`, so a relay would miss the best chain. Tried again: giving it the earlier loser anew mends that, and a transaction stayed in its mempool. But the call deletes the winner too (`Block not found`), so the relay would delete blocks in the operator's node at each race, and any rival would undo a deep fork that the node is being shown. By its code it refuses when pruned. |
| The word of a peer whose node saw the loser first | One stolen key could then make every relay serve an invalid block. |
| The loser's transactions in a made-up child of the tip, for `verifyblock` | Tried on bcoin: a spend that is premature at the loser's height passed that rule one block higher. So the verdict is not the loser's. |

## Replaced blocks, after `floor_dir` is lost too

The block is then gone from that relay, whose status counts it as not judged while a peer offers it. `submit` says who still holds it.

Only the relay's own earlier word can stand in for its node. So its peers would have to keep a mirror of `validated-*`
under its key, of every recent block, since one may be replaced while it is down. That takes new mesh messages, a wait for them in
readiness, and a way to revoke the mirror after a node has judged wrongly. It was designed that far, and not built.

**Tests:** `Cases.bcoin_withholds_race_loser`, and `Cases.validator_forgets_replaced_blocks` with `--whole-disk`.
