# relay-3201: a relay that hears nothing of a block's only holder vouches for the tip below

- **Found by:** `SmallCrowd.MoreThanThePortsCarryShowsInEveryFigure`, after a change of timing. A wrong answer. **Open** in part.
- **How it showed:** Every port dropped most of its packets, and one relay alone held a block. A client was `fresh` 6.6 s after it was announced.
- **Cause:** Its relay had seen the block in two heartbeats, and then none came. After 4 s it took the holder for dead, and was behind no more.
- **Fix:** While most of its peers are faint, a relay that is behind waits the full 12 s for that. `LaggingOfFive.ASilentHolder*` fails without it.
- **What is left:** A relay that gets no heartbeat with the block at all, while some of its peers do. Over seeds 1 to 24 on `packets` and `smoothed` ports, 3 runs of 48 still have a wrong answer, for 5 before. Two are
  late by 0.1 and 0.2 s and were not traced. In the third a client stayed `fresh` for 3.8 s too long:
  `tessera-sim --crowd --clients 40 --block-time 4 --blocks 10 --load 10 --claim 3 --patience 12 --seed 9`. Its ports carry a tenth of the load, and a third of what the relays believe.
- **Next step:** Let a heartbeat carry the header that its sender is behind, and count that as a faint holder's. A liar would need real work for it.
- **Test:** `LaggingOfFive.ARelayLearnsOfABlock*`, expected to fail. It has the cause alone, by a cut, so the checker sees no broken promise there.
