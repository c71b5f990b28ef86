# hidden-7: a pool that named a neighbour still spoke to strangers

**Found by** a model tester. Rank 2.

**How it showed.** With `--key`, `--neighbour` and `--hidden-bind`, the hidden address greeted listed
neighbours, although such a pool is to speak to no other client.

**Cause.** The hidden client has neither the key nor the named neighbours, so it did not know of the rule.

**Fix.** It speaks only to relays whenever the pool's own client uses no listed neighbours.

**Test.** `Cases.hidden_address_ignores_named_neighbours`.
