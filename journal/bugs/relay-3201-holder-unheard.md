# relay-3201: a relay that hears nothing of a block's only holder vouches for the tip below

- **Found by:** `SmallCrowd.MoreThanThePortsCarryShowsInEveryFigure`, after a change of timing. A wrong answer. **Open** in part.
- **How it showed:** Every port dropped most of its packets, and one relay alone held a block. A client was `fresh` 6.6 s after it was announced.
- **Cause:** Its relay had seen the block in two heartbeats, and then none came. After 4 s it took the holder for dead, and was behind no more.
- **Fix:** While most of its peers are faint, a relay that is behind waits the full 12 s for that. `LaggingOfFive.ASilentHolder*` fails without it.
- **What is left:** A relay that gets no heartbeat with the block at all, while some of its peers do. Over seeds 1 to 24 on `packets` and `smoothed` ports, 3 runs of 48 still have a wrong answer, for 5 before. Two are
  late by 0.1 and 0.2 s and were not traced. In the third a client stayed `fresh` for 3.8 s too long:
  `tessera-sim --crowd --clients 40 --block-time 4 --blocks 10 --load 10 --claim 3 --patience 12 --seed 9`. Its ports carry a tenth of the load, and a third of what the relays believe.
- **Tried:** [A patch](relay-3201-sightings.patch) by which a relay tells its peers, with each heartbeat, of a faint holder's tip. The story below then passes, and so do the other stories of lag.
  But 4 of those 48 runs have a wrong answer, late by 0.3 to 1.9 s (`packets` 9, 15 and 17; `smoothed` 12). They were not traced, and the simulator's seeds were not run. So it mends one cause, and the crowd has another.
- **Next steps:** Trace those four. Count a holder's signed announcements with a new `seq` as heartbeats, since some came while none of those did. Then consider that a relay which finds most of its peers faint vouches for nothing.
- **Test:** `LaggingOfFive.ARelayLearnsOfABlock*`, expected to fail. It has the cause alone, by a cut, so the checker sees no broken promise there.
