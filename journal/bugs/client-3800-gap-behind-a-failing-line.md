# client-3800: a `gap` for blocks that a neighbour is still fetching over a failing line

- **State:** Open. **Found by** a model tester, who looked for the false gap of [step 3](../line.md#step-3) without that patch.
- **How it shows:** A node has missed four blocks of 900 kB. The one relay in its reach has pruned them, and its one neighbour reaches the others, by a downlink that has just fallen from 1,000 Mbit/s.
  The node reports a gap after 65 to 91 s of virtual time. In the four such runs that were continued, every block came later, within 230 to 401 s.

| The neighbour's downlink in Mbit/s | 0.2 | 0.25 | 0.3 | 0.35, 0.4, 0.45, 0.5, 0.6, 0.8, 1.2 |
|---|---|---|---|---|
| Seeds of 3 with a gap | 3 | 0 | 1 | 0 |

- **Cause:** The node [waits 60 s](../giving-up.md#neighbours) for a neighbour's next block, and one would take 24 s at 0.3 Mbit/s. But in the traced run the neighbour never learnt its line's new rate, and lost nearly half of what it asked for.
  Two futile requests put the leading download behind the others. There it starved, and after 10 s it was forgotten, with up to half of its block. So the line was full, and nothing was finished.
  `Gaps.ANeighbourThatNeedsLongForEachBlockIsWaitedFor`, at 0.4 Mbit/s, is near that edge, so a change of timing can turn it red.

| Tried | Outcome |
|---|---|
| An old block waits while an earlier one needs over 5 s of the link | No change in the gaps, since the link's rate is what is wrong. |
| A download that has a quarter of its block is kept for 60 s | No change in the gaps. |
| [An old block waits while an earlier one has got on for over 5 s](client-3800-one-at-a-time.patch) | No gap at 0.3 in two seeds, and all blocks in about 130 s for 190 to 230. At 0.2 there is still a gap, of one or two blocks. Not merged: a neighbour that drips one block would hold up all older ones. |

- **Next step:** Let the line learn a rate from replies that are too short to time. Then see whether the first download keeps the link.
- **Test:** `Gaps.SoIsOneWhoseLineHasAllButFailed`, expected to fail.
