# client-10: a stop drops hooks, SIGHUP lacks an address family, and `submit` says what it did not do

**Found by** model testers.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A clean stop dropped waiting `--on-tip` runs in silence. | A hook's thread ended whatever waited. | The stop waits until every run has begun, for 8 s at most, and then says how many it skips. | `Cases.stop_drops_waiting_hooks` |
| SIGHUP did not bring IPv6 into use. | Only the first roster's families had a socket. | Both always have one. | `Cases.sighup_ignores_new_family` |
| `submit BAD GOOD` sent the second, and said that it had stopped. | A block started once a relay *had* the one before. | The file after a branch's last block waits for that block's verdict. The message counts what was sent. | `Commands.SubmitSendsNoRivalAfterARejectedBlock` |
| `submit > /dev/full` exited 0. | Nothing read the writer's error. | It exits 2. | `Commands.SubmitFailsIfItsOutputIsLost` |
| `status` took a relay on a longer, lighter branch for one that is ahead, and waited its 7 s. Found by reading. | It compared heights. | It compares work. | None |

**Cost.** A stop can take 8 s longer. Runs that are still waiting then, or at a `kill -9`, are not made up for.
Unrelated blocks in one `submit` go one at a time, and each can take the whole timeout if only one relay is up.
