# relay-5: a pool's headers and departed transactions filled the memory

**Found by** a model tester.

**How it showed.** A million cheap headers took 190 MB for good, and questions about their height then stalled
the slow path. Transactions that had left the mempool held 1.1 GB.

**Cause.** Pools' and peers' deep headers went straight into the header tree, which never forgets. The
forecast's candidates, and the lists of unchecked transactions, owned the bytes and were bounded by count.

**Fix.** All deep headers wait in one table of 200,000 until they show more work; whoever holds most loses its
oldest. Candidates and lists hold ids, and only the mempool holds bytes.

**Cost.** A pool can show a branch of at most 200,000 headers. A transaction that the mempool has evicted
enters no forecast.

**Tests.** `Cases.pool_headers_fill_memory`, `candidates_outlive_mempool`;
`DeepForksTest.OnePoolsCheapHeaders*`, `Choice.KeepsNothingThatHasLeftTheMempool`. With ten times the input,
in one run each, the slow path grew by 52 MB for 10 million headers, and by 64 MB for 11.7 GB of transactions.
