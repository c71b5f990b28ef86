# store-150: relays pruned blocks that a live peer was still fetching

**Found by** a model tester.

**How it showed.** Two relays with `retain_blocks = 100` took a burst of 2,000 blocks. A third, 50 ms away, was
stranded, and up to 1,595 saved blocks were on no relay.

**Cause.** The limit on pruning looked only at peers that were ahead.

**Fix.** A relay prunes only what every peer that it hears has. A tip says nothing of side blocks, so at a height with
rivals it waits until the inventories are equal or the peer has stopped asking. A peer that falls silent while it
catches up has 10 s to return. No block's pruning is delayed by more than an hour, and a full disk ends the wait.
Pruning goes on afterwards without a further block.

**Cost.** Beside a peer that lies or is stuck, a pruning relay keeps up to an hour's more blocks.

**Tests.** `Pruning.*`.

**A fault of the first fix,** found by another model tester: a holder that restarted forgot who was catching up. That is
now stored (`Cases.restart_prunes_what_peer_fetches`).
