# relay-3201: relays vouch for the tip below a block whose only holder's port overflows

- **Found by:** `SmallCrowd.MoreThanThePortsCarryShowsInEveryFigure`, after a change of timing. A wrong answer. Fixed.
- **How it showed:** Every port dropped most of its packets, and one relay alone held a block. A client was `fresh` for up to 3.8 s longer than P8 allows:
  `tessera-sim --crowd --clients 40 --block-time 4 --blocks 10 --load 10 --claim 3 --patience 12 --seed 17`, at 52713099.

| Cause | Fix |
|---|---|
| A relay saw the block in two heartbeats, and then none came. After 4 s it took the holder for dead. | While most peers are faint, it waits the full 12 s. This was mended earlier. |
| A port that counts packets passes the first of each round of heartbeats. So relay 0 heard the holder well, and took it for a liar that withholds. That was six of seven traced runs. Other relays got no heartbeat with the block at all. | A relay that finds the holder faint tells its peers (`hearsay.h`), and they believe it however they hear the holder themselves. |
| The holder's announcements came, and no heartbeat did. | Each newer one counts as a sign of its life and of its tip. |
| A relay that got the block late gave it the age of its first sight of it. | A faint holder's block is as old as that holder's last word without it. |
| The teller's port overflowed too, and always served the same peer. | Hearsay goes before the heartbeats, and begins with each peer in turn. |

All figures are of virtual time, over `packets` and `smoothed` ports. A client's wrong answer is rare, so a scratch build also summed the time for which
any relay vouched for the old tip later than 2.6 s after the block: a poll's answer counts for 3.4 s of P8's 6.

| Code | Seeds | Runs with a wrong answer | Runs in which a relay vouched too long | For how long |
|---|---|---|---|---|
| 52713099 | 1 to 24 | 7 of 48 | | |
| The same | 1 to 12 | 3 of 24 | 12 | 40.9 s |
| Hearsay alone | 1 to 12 | 0 of 24 | 4 | 2.0 s |
| The same | 9 to 36 | 0 of 56 | 8 | 7.0 s |
| And announcements | 9 to 36 | 0 of 56 | 2 | 0.2 s |
| And hearsay with no delay | 9 to 36 | 1 of 56, for the block's age | 1 | 0.0 s |
| And the block's age | 1 to 48 | 0 of 96 | 2 | 0.0 s |
| With the delay again | 1001 to 1050 | 1 of 100, for the teller's port | | |
| And each peer in turn, and unlinked tips | 1 to 36 | 0 of 72 | 0 | |
| As merged, on seeds that no earlier form had run | 2001 to 2060 | 0 of 120 | | |
| 8bd32a72 | 5001 to 5200 | 0 of 400 | | |

- **A liar** needs a tip with real work for hearsay, and with one it could already keep its peers behind by dropping its own heartbeats. A tip that no headers link is believed
  for one block, as at first hand, and then by neither way again. In a calm mesh nobody is faint, so nothing is sent.
- **Wrong guesses:**
  - The first patch for hearsay ignored it at a relay that heard the holder well, which was the commonest case. So it did not help the sweep.
  - A pass seemed the right guard against replays. But a teller that is seldom heard has only an old one, so hearsay has a stamp.
  - Hearsay was sent from the first heartbeat on, also of blocks that were spreading well. That made `Crowds.SmoothedAt300Percent` another run, in which one relay had one block
    18 ms later than P1 allows. That miss was not traced. It waits 1 s now, since nobody is behind before 2 s.
- **Not chosen:** To believe every lone peer that is ahead. It deletes most of `lag.cpp`, and a liar would only be spared dropping three heartbeats. But P8 promises `fresh` beside one that withholds.
- **What is left:** If no word of the block reaches any relay that can tell the others, [no answer is right](deadline-13-fresh-under-gross-overload.md). A relay tells of one holder only, so a faint liar
  that claims more work could take that place, until [relay-5402](relay-5402-faint-liar-hides-faint-holder.md). Relays of 0.5.0 neither send hearsay nor take it.
- **Tests:** These fail without the fix: in `LaggingOfFive`, `ARelayLearnsOfABlock*`, `AHolderThatOnlyOneRelayHearsWell*`, `ARelayWhosePortOverflows*` and `AHoldersAnnouncements*`; and `Lagging.AFaintHoldersBlock*`.
  `Lagging*Hearsay*` bound what a liar, a replay and a dead holder can do.
