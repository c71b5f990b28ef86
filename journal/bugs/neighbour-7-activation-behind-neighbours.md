# neighbour-7: behind neighbours, the blocks around the activation of witnesses never came

Rank 2. **Found by** a model tester, trying to break the fix of neighbour-1, which brought it.

**How it showed.** A ledger with an external validator activates witnesses before the roster's `witness_time`. A client with only
neighbours missed the announcement of a block next to that point. It stayed `stale`, with no `gap`, until it reached a relay.

**Cause.** Such a header fits two bodies. `neighbours::Bodies` took neither between the highest bare block and the lowest with
witnesses that a relay had described, and only tips were described.

**Fix.** A relay signs the size of any block that it holds, and servers pass the question up and the answer down. neighbour-1 has the cost.

**Test.** `Cases.cut_off_across_activation`, which failed before, and with `--restart --far` over two servers.
