# client-32: a cut-off client that owed blocks below a checkpoint stayed `stale`

Rank 2. **Found by** a model tester.

**How it showed.** A client with only neighbours was away for 3,000 blocks, or restarted before it had a first start's history. It got
each new tip, but stayed `stale`, with no `gap`, until it reached a relay.

**Cause.** It jumps to a checkpoint that the neighbour gives, and read the headers below that only from relays.

**Fix.** With no relay in reach, `OlderHeaders` reads them from neighbours by turns. They must join the root, so nobody is believed, and a turn is
timed, so one that trickles holds up no other. A server that is asked for headers below its own root reads those of the last week.

**Limit.** Only relays can say that a block is gone. If none keeps what the client owes, or the server has no headers that old, the client
stays `stale` until it reaches a relay.

**Test.** `Cases.restart_leaves_cut_off_client_stale`, which failed before, and with `--away --late` behind a server that has just started.
