# client-32: a cut-off client that owes blocks below a checkpoint stays `stale`

**Open.** Rank 2. **Found by** a model tester.

**How it shows.** A client with only neighbours is away for 3,000 blocks, or restarts before it has a first start's history. It gets
each new tip, but stays `stale`, with no `gap`, until it reaches a relay.

**Cause.** It jumps to a checkpoint that the neighbour gives, and reads the headers below that only from relays. Its record does not say
which of the blocks that it owes are history.

**Not tried yet.** Reading older headers from neighbours too, and keeping the first tip in the record.

**Test.** `Cases.restart_leaves_cut_off_client_stale`, expected to fail.
