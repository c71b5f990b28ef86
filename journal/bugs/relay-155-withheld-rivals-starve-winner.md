# relay-155: retries of withheld blocks kept a valid one from its turn

**Found by** a model tester.

**How it showed.** Two losers of a race took turns at a node that needed 0.25 s for each. The winner was never shown to
it.

**Cause.** Children of the tip went in order of arrival, and others by work, however often they had been tried.

**Fix.** Untried blocks go first. Retries follow in three ranks: toward the best header, toward more work than the
tip's, and the rest. Within a rank they take turns. New side blocks take only every other turn from the first two ranks.

**Test.** `Cases.two_withheld_rivals_starve_winner`.
