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

## Unknown words

The release listed the answers that mean "not now" and took all others for faults. btcd words every
failure as `rejected: TEXT`, so "already have block", a full disk and a slow clock each condemned a valid
block. The list is now the other way round: faults are listed, and whatever the words, the relay asks
where the block stands. A node with its own words for its own rules still gets a block rejected, through
`invalid` in `getchaintips` or `duplicate-invalid` on the next try.

| Tempting | Why not |
|---|---|
| Treat btcd's error for a side block's header as "unknown", and go on to believe `valid-fork` | btcd gives that status to any stored side block. It now counts only beside `confirmations: -1`, which is Core's. |
| Believe any of btcd's rule texts | Taking a block, it goes on to the orphans that waited for it, and returns their error. The text counts only if the block's parent is still the node's tip. |
| Hold an unexplained block back for ever | It would raise the alert for three hours. Once the node has gone on without it, it is `inconclusive`, like any loser. |

btcd's texts were read from an old version of its source; no real btcd was run. A text that is missing
from the list costs a rejection, never a wrong verdict.

## A commitment before BIP 141

Before activation a commitment is plain data, and afterwards the same bytes are a block stripped of its
witnesses. The header cannot tell which, so for such a block a hash no longer fixes the bytes.

| Option | Why not |
|---|---|
| Accept the form everywhere | Any relay or neighbour could hand a client a stripped block, with no work. |
| Accept it only if the commitment fits a zero nonce | Covers what pools really did, but a miner can still make a valid block that cannot be relayed. |
| A client refuses it once it has seen a witness | A client that has just started has seen none. |
| The roster names a time, `witness_time` | Chosen. It is 0 for `tessera`, which is as strict as before, and open for `regtest`. |

Within that time the node decides, but a node answers for a hash: it says `duplicate` to a stripped copy
of a block that it has, and both Core and bcoin add a missing nonce. So its copy is read back, and a fault counts
against the bytes only. The first plan guarded only the stripped form. Adding a zero nonce to a valid
early block is the same attack the other way round, and is now guarded too.
