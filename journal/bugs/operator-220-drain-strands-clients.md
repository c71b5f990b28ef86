# operator-220: `drain` sent away clients that had nowhere to go, or kept those that had

- **Found by:** A model tester.
- **How it showed:** With the other machine's public link dead, `drain` said "Drained" and six nodes turned `stale`. With one IPv6 address in the relay's entry, no front could be drained at all.
- **Cause:** The front guessed from the roster whether clients had another way, and then answered all of them or none. It counted only answered polls, so it did not notice those that kept coming.
- **Fix:** The guess is gone. A draining front lets three polls of a client go by, and answers one that still comes, since no other front has. That keeps it from counting as drained. A site is also not drained while its own front is unheard.
- **Cost:** 1 MB in the fast path. While it drains, a client that cannot leave repeats some polls.
- **Second look:** A model tester showed that the first fix, which answered no hello, stranded a client that restarted. Hellos are answered. A drain of the whole site still answers nobody, as a stop would not: a relay cannot tell from polls who has another relay.
- **Test:** `Cases.drain_strands_clients`, `Cases.drain_stuck_on_one_ipv6_address`; `Feed.ADrainingFrontKeepsAClientThatNoOtherFrontAnswers`. `Feed.TheLastFrontThatServesIsNeverDrainedOfItsClients` had expected `drained` of a front that a client went on polling for 9 s, which is the bug. Its client now leaves after an unanswered poll and repeat.
