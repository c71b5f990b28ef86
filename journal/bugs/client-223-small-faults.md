# client-223: small faults of `follow`, the library and the example

**Found by** model testers, each once or by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| If the tip's file was moved away, a restart's first `tip` line could be of a later block. | A small child overtook the block that was being fetched again. | Later tips wait for it, by 2 s at most, since it may be nowhere any more. | `Cases.later_tip_overtakes_refetched_one` |
| SIGTERM waited while 64 MB of lines were unread. | The stop waited for the listener, which waited for room. | At a stop such lines are dropped, and count as never written. | `OutputTest.AStopDoesNotWaitForRoom*` |
| A neighbour that dripped false bytes delayed a `gap` for long. | Each few datagrams began the wait for all blocks anew. | Once neighbours have been sending for 6 minutes and have finished no such block, they are not waited for. | `GivingUp.ANeighbourThatDripsFalseBytes*` |
| Trimming old headers dropped a library's `fetch()` unanswered. | The new tree had no entry for it. | `if_unknown` is called. | `LongChain.AFetchIsAnswered*` |
| `examples/deposits.py` with no books took any first `seq`. | It did not look. | A stream marks its first line, which the example requires. To require a `seq` of 1 had refused every stream that begins with `--after`. | `Cases.deposits_without_books` |

**Cost.** Beside an honest neighbour that needs over 6 minutes for a block, a `gap` is told, and filled later.
