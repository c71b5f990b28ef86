# deadline-261: a thin line stood idle between replies of headers

**Found by** the simulator's seed 960401682, with `--impostors`.

**How it showed.** With no checkpoint, a new client 240 ms away on 1 Mbit/s took up to 5.1 s to have the tip of 1,200 blocks.

**Cause.** The line drops the end of every reply. The timeout counted from the last page that had come, which added a round trip to each. Pages beyond a gap did not count as an answer, so the wait also doubled up to 0.7 s.

**Fix.** The timeout counts from the request, once pages have stopped coming. Any useful page ends the backoff. The same 8 runs take 4.2 to 4.8 s.

A line that also shuffles the pages is still late: see [deadline-9](deadline-9-rare-seeds.md).

**Cost.** Up to three more requests in those runs.

**Test.** `NoCheckpoint.RepliesThatLoseTheirEndsBringTheTipInTime`.
