# client-109: one relay that withheld or lost a block kept clients `stale`

**Found by** the simulator's seed 910201888.

**How it showed.** A relay announced a block and lost its only copy. Clients that had heard of it were `stale` until the next block.

**Cause.** A header with real work counted against every relay's answers, for ever.

**Fix.** P8 says that blocks which no relay has do not count. A header is now a bare claim again while every listed relay has said, since it was heard and within 4.5 s, that it holds no more than the client.
The announcer says so by falling silent with a lower tip, or by denying the block. Nothing lapses by time, and any relay's word of more work ends it at once. A pool's addresses share that finding.

**Wrong guesses.** Commit 0d73bd75 let a block lapse once nothing of it had come for 10 s. That needed a weaker P8, and gave a false `fresh` beside an honest relay on a narrow path, so it was undone.
Nor is it enough that no other relay has announced it: an overloaded crowd then had a false `fresh`.

**Out of reach.** A model tester showed that a client which missed any relay stayed `stale` until the chain had made up the lost work, as in `--rogues --seed 1011201632`.
Once the relays that it does hear hold no more than itself, it now asks for every relay's signed extent, which any relay in reach collects from its peers.

**What is left.** A relay that goes on claiming a block and never sends it looks like that honest one, beside which P8 demands `stale`. A relay that nobody hears may hold the block too.
In both cases the client is `stale` until the chain has as much work, and P2 brings it those blocks. A liar pays that work for each such spell.

**Its own answer.** The reason was `block_overdue` or `small_datagrams_only`, which blames the client's line. It is now `claimed_by_one_relay`, as soon as no other relay has announced as much and one has answered since. `LoneBlock.*OneRelaysClaim*` shows it.

**Cost.** Meanwhile a node polls every relay each second, as a pool always does, or asks as often for their extents.

**The checker** had demanded `stale` for good even after every copy was lost, against P8's words. It now leaves out the time in which no relay's disk has a block that one had.

**Tests.** `LoneBlock.*`, which replaces the story that was expected to fail, `Cases.lost_tip_keeps_cut_off_client_stale` and `Seed.AClientIsFreshAgainAfterARelayHasLostTheOnlyCopyOfItsTip`.
