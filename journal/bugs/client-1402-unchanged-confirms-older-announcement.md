# client-1402: a delayed announcement made a client `fresh` beside an isolated relay

- **Found by:** `tessera-sim --pools --seed 1210002403`.
- **How it showed:** The client was `fresh` for 1.1 s, though its only relay said that it heard nobody.
- **Cause:** That relay announced less work than before. Its older announcement, 11 s late, came between a poll and the answer `unchanged`, and replaced the newer one since it had more work. The answer was then taken to confirm it. This relay lied, but one that has lost its floor can announce less too.
- **Fix:** Once an announcement replaces one with a higher `seq`, answers to earlier polls count for nothing.
- **Wrong guess:** That the relay had given the old announcement as current, which no client could check.
- **Test:** `Staleness.AnAnswerConfirmsNoOlderAnnouncement…`.
