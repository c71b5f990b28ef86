# client-56: a holder that had just defaulted withdrew the verdict

**Found by** `Gaps.TheyAreFilledThroughANeighbourThoughTheKeepersAnswerQuestions`, once the pull's timing had changed. Rank 4.

**How it showed.** Behind a path that passes only small datagrams, a client had told no gap after 120 s. It had taken 65 s before.

**Cause.** The keepers were asked about each block every 0.7 s. An answer that was on its way when the block was given up counted as a holder turning up, and the wait began anew.

**Fix.** A discredited holder's description withdraws no verdict.

**Wrong guess.** That the downloads were excused by a full link.

**Test.** That one.
