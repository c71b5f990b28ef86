# operator-21: a relay thought itself stranded, and gave up all its blocks

Rank 1. **Found by** a model tester.

**How it showed.** The only relay that kept every block returned 70 blocks into a branch that had lost. It began to fetch the winner from
pruning peers, and then went on from the roster's snapshot. No relay served blocks 1 to 212 any more.

**Cause.** Its question named its blocks at depths 0, 1, 3, ... 63, 127. The fork and the peers' oldest block both lay between the last two, so
each peer said that it could continue from none. And since a winner's lower blocks move no tip, fetching them did not count as progress.

**Fix.** An answer counts only if the question named the block just below that peer's oldest, which settles the matter. The nonce carries that
height, so the messages are unchanged. Any accepted block counts as progress.

**Cost.** One more round trip before a stranded relay knows.

**Tests.** `Cases.false_stranding_drops_history`, `Stranding.ANoCountsOnly...`, `Stranding.NorDoesOneThatFetchesAnotherBranch`.
