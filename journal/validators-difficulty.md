# Difficulty that only the validator knows

**Problem.** Relays and clients applied Bitcoin's retargeting to every header, so no ledger with another rule could use them
([ledger-1300](bugs/ledger-1300-own-difficulty-refused.md)). Clients have no node, and work is all that keeps a liar's headers dear.

## What a client checks

These were weighed by arithmetic. Only the last was built.

| Way | A false tip costs | Why not |
|---|---|---|
| Each ledger's rule in the code | A block | There is no end to them, and some need more history than an anchor has. |
| Only `pow_limit_bits` | Nothing | One relay could show any number of invalid tips. |
| A bound that lapses after twice the interval, as on test networks | Nothing | The liar chooses the time. |
| A bound on easing only | A 16th | A lucky hash could claim a thousand blocks' work, at odds of 1 in 1,000, and hold clients `stale` for as long. |
| **A bound on each step, both ways** | A 16th | |

The default is 16. Bitcoin's own rule steps by 4, a bound that is too tight stops the chain until every roster file has changed, and a loose one
only lowers a price. It allows for the rounding of compact targets: `0x201fffff` to `0x207fffff` is a little over 4.

## What cheap headers buy

For a 15th of a block, a liar steps down to the easiest target, and further headers are free. They have less work together than the next real block.
The median time lets a branch grow by six headers for each second, so two hours ahead is 43,000 headers, or 8 MB. These figures are arithmetic, and of the rows only the relay's tree has a test of cheap headers.

| Where | What holds |
|---|---|
| A client's tree | Side headers were already rationed for each holder. Those that add to the best work cost that 15th again after each real block. |
| A relay's tree | It took any header within 100 blocks of the tip. One with under a quarter of the tip's work now waits among the loose ones, until it has more work than any other, or [once for each sender](bugs/relay-5405-invalid-block-keeps-winner-out.md) than the tip. |
| A peer's tip that does not link | It needs a quarter of the tip's work, or ten intervals without a block. |
| Instant templates | None is lent, since the next target would be a guess. |
| Anchors, checkpoints, snapshots and stored data | Unchanged. A step needs only the parent's header. |
| Signed rosters | Unchanged. Of `[chain]`, an edition signs only the genesis. |

With `max_difficulty_step = 0` the first step is free too, as it is on such a ledger itself.

## A block that breaks the roster's rules

No relay can carry it, since clients would refuse it. But the roster may be the wrong one.

| Way | Why not |
|---|---|
| Withhold it unasked | A block that is really invalid would never be rejected, and a wrong roster would raise no alert. |
| Ask the node about the header | It has not seen a new block, and only Bitcoin Core takes a bare header. |
| **Give the node the block** | Such blocks can be free, so four may wait, and one is asked about each second. A flood of them only turns `rejected` into a timeout. |

A target beyond `pow_limit_bits`, or a body beyond `max_block_bytes`, is not fetched at all. The relay defers it and names the setting. `submit`
refuses it before sending, since it cannot know whether the relays have validators.
