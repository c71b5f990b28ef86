# deadline-11: one relay that announces an old tip makes a node `stale`

**Found by** `tessera-sim` seeds 1547 and 1967, once the checker required `fresh` beside a lying relay. Rank 2.

**How it showed.** A node's nearest relay went back to an old tip. The node was then `stale` about half of the time, with honest relays in reach.

**Cause.** Those answers proved nothing, but the relay still counted as steady. So it covered the others, which were polled too seldom to keep the node fresh.

**Fix.** Any two answers in a row that prove nothing end a relay's steadiness, as two overdue ones did. The others are then polled every second.

**Test.** `NearestRelay.ThatGoesBackToAnOldTipMakesNobodyStale`.
