# client-7: one relay's changing digests starved any client

**Found by** a model tester.

**How it showed.** A relay that announced the true tip 50 times a second, each time with other digests, kept
the block from a client 60 ms from the honest relays.

**Cause.** The fetcher kept three descriptions of a block and dropped the idlest, whoever had given it. The
true one was dropped before its first bytes came.

**Fix.** A relay stands for one description of a block while that download lasts, and nobody else can end it.
Only descriptions for which no relay is known to stand displace each other.

**Cost.** A block may have as many downloads as there are relays, and three more.

**Tests.** `Cases.false_digests_starve_direct_client`, `Cases.false_digests_starve_cut_off_client`,
`Following.ARelaysChangingDescriptionsEndNoOthersDownload`.
