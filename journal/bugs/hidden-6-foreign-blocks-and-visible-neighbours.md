# hidden-6: another's block exposes the hidden address, and a hijacker sees a pool's neighbours

The first is mended by [having the operator choose](../whose-block.md). The second is a limit.

[The argument](../hidden-6-limits.md) has a page of its own.

**Found by** the project's journal ([pools-under-attack.md](../pools-under-attack.md), [one-way-model.md](../one-way-model.md)).

## Another's block

**How it shows.** In a hijack, a block that the relays lack, and that the pool's node had from another peer, leaves from the hidden address.

**Cause.** The peer protocol does not say who mined a block. `Cases.hidden_exposed_by_foreign_block` and `Cases.hidden_bridge_never_in_step --control`
show the bridge the same thing: its public address is cut off, and its node has a block that the relays lack. The first forbids the hidden address, and
the second requires it.

| Way that was weighed | Why not |
|---|---|
| Only blocks that came by `--rpc` may leave | It strands a block that pool software gave its fallback, the node, as while the bridge restarts. A lost block is worse than a known address. |
| Only blocks that pay the pool | A pool may pay another address in each block, and the bridge knows none before the first. |

**First fix, a guess that has been deleted.** Once pool software has submitted two blocks, all with a payee in common, a node's block that does not pay that one is another's.
It leaves from an unexposed address only once the pool has built on it. Tests: `Cases.hidden_kept_from_foreign_block`, `Cases.own_block_by_node_rpc_stays_in_hijack`.

**Wrong guess.** That a block on the parent of a template from the bridge would be submitted there. A model tester pointed out that one call could then strand the pool's block.

**Cost.** A block with a new payee that the pool gives only to its node waits in a hijack, until the pool builds on it.

**Fix.** The first way of the table, with a flag for pools that submit to their node, and a trouble for a block that is kept in.

A block that the relays have is another matter, and is mended (hidden-3).

## The neighbours

**How it shows.** The pool goes on polling its neighbours from the public address, so their replies go to the hijacker.

**Cause.** A reply bears its sender's address. The pool learns of a hijack only from replies that do not come, and the hijacker has those by then.
Falling silent afterwards would also end the one-way paths, by which its blocks still leave. The hidden address has neighbours of its own, which this does not show.

**Tests.** `Cases.hidden_exposed_by_foreign_block`, which failed before, also with `--same-payee`. `OneServer.ServesAHijackedPoolIfItCanAndElseIsShownToTheHijacker` shows the limit.
