# client-11: a slow clock held a block up, and a shorter branch spent the side ration

**Found by** model testers.

**How it showed.** A client whose clock was a minute slow waited 50 s for a valid block stamped near the
two-hour limit. After the tip fell by 1,000 heights, a client took no race loser.

**Cause.** The client applied the relays' limit by its own clock, with no slack. The ration of side headers
was measured against a sum of heights, which was taken never to fall.

**Fix.** A client allows for a clock that is two hours slow. The ration goes by the highest sum so far.

**Cost.** A lying relay can show a client a header with real work that is stamped up to four hours ahead,
where it was two.

**Tests.** `Cases.early_block_slow_clock`, `Cases.shorter_branch_spends_side_ration`.
