# What a full node's answer proves

## Problem

A relay may serve only a block that its node has validated in full, and `submitblock` does not say that.

| Evidence for "valid" | Why not |
|---|---|
| `submitblock` answers null | bcoin answers null for a side block with a forged signature. A test shows it. |
| `getblockheader` counts confirmations | bcoin counts them from the height alone, for side blocks too. |
| `getblocktemplate` as a proposal | Works only on the tip, and leaves the node without the block. |
| `getblockhash` at its height names it, or `getchaintips` calls it `valid-fork` | Chosen. Two small calls more for an ordinary block. |

The price is that the loser of a race is withheld. That has a trap of its own: the node validates the
loser only when it has the loser's child, and a store that wants a parent before its child would never
send one. So descendants of an inconclusive block go to the node too.

## Evidence for "invalid"

Condemning a valid block is as bad as serving an invalid one, so only a named fault counts, and not
"too early" or "parent unknown". bcoin uses `bad-prevblk` for a parent that it lacks.

The first version held back every block that the node called `duplicate` and did not know. With two
relays on one bcoin, the second never rejected a forged block, and `submit` timed out: bcoin names a
fault once. The same happens when the node hears of the block from another peer first. But bcoin also
calls an orphan a duplicate, and any node may lose a block in a restart. The verdict is now "invalid"
only if the node knows the parent and a second try ends the same way.

Reading the block back, in case the node had added a witness nonce, turned out to be needless: the
parser accepts no block that has a commitment and no nonce.
