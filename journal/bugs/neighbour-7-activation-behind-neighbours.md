# neighbour-7: behind neighbours, the blocks around the activation of witnesses never come

**Open.** Rank 2. **Found by** a model tester, trying to break the fix of neighbour-1, which brought it.

**How it shows.** A ledger with an external validator activates witnesses before the roster's `witness_time`. A client with only
neighbours misses the announcement of a block next to that point. It stays `stale`, with no `gap`, until it reaches a relay.

**Cause.** Such a header fits two bodies. `neighbours::Bodies` takes neither between the highest bare block and the lowest with
witnesses that a relay has described, and only tips are described.

**Why the fix stays.** Before it, a stranger could make the client store the wrong bytes. Ending both takes a relay's signed
description of any block, which has not been tried.

**Test.** `Cases.cut_off_across_activation`, expected to fail.
