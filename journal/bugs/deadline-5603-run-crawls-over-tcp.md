# deadline-5603: a run of blocks crawled through a volunteer's TCP port

- **Found by:** A model tester, on real processes.
- **How it showed:** 21 blocks of 100 KB took 14.6 s on loopback, and 3.7 s by UDP.
- **Cause:** The volunteer asks for three blocks at once, and the uploader promises a sample of each. When the first won the lease, the other two were dropped from the queue in silence. Their requests then ran into the timeout, which on a stream is over 1.5 s.
- **Wrong guess:** That the volunteer rested too long after `busy`. A trace of the uploader showed no refusal.
- **Fix:** A new lease leaves the holder's samples of its other blocks in the queue. To leave that of the same block too made `SwallowedUploads.*` late. The run takes 2.7 to 4.7 s on three busy cores.
- **Tests:** `LongRuns.GoUpToANeighbourWithEachPromiseKept`, `Cases.backlog_crawls_over_tcp`.
