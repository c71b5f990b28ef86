# client-3301: a rival that was not announced held nothing

- **Found by:** reading, before any release.
- **How it showed:** An external validator judges a branch only when it overtakes, and a relay announces only what is judged. So six blocks were safe beside a rival of five. A client's only relay could hide a judged rival in the same way.
- **Fix:** Each finding of a survey names the forks that its relay knows, and a fork counts as far as two name it. If only two relays answer and one of them names a close fork, nothing new becomes safe.

| Way | Verdict |
|---|---|
| Announce unjudged ends | Clients would try to fetch them, and one relay could still hide them. |
| The rival's hash in the finding | Honest relays differ on it while it grows, so there is no median. |
| **The fork's height, and the level of the lesser side** | Chosen: 32 bytes a finding. It stays true whichever side wins, so a client can keep it when restarted relays have forgotten the branch. |

- **Limits:** A branch that a validator rejects later holds until it is left behind, which has cost its miner the work. A client that first starts after every relay has restarted does not hear of an unjudged rival until that grows.
- **Tests:** `Cases.deposits_held_for_unjudged_rival`, `DarkMining.TheOnlyRelayInReachNeitherMakesUpNorHidesARival`, `SafeHeight.ARivalThatOnlyTheRelaysKnow…`, `.NothingBecomesSafeWhileTwoRelaysDisagree…`.
