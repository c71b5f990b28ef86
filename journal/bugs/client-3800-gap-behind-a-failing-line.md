# client-3800: a `gap` for blocks that a neighbour is still fetching over a failing line

- **State:** Fixed. **Found by** a model tester, who looked for the false gap of [step 3](../line.md#step-3) without that patch.
- **How it shows:** A node has missed four blocks of 900 kB. The one relay in its reach has pruned them, and its one neighbour reaches the others, by a downlink that has just fallen from 1,000 Mbit/s.
  The node reports a gap after 65 to 91 s of virtual time. In the four such runs that were continued, every block came later, within 230 to 401 s.

| The neighbour's downlink in Mbit/s | 0.2 | 0.25 | 0.3 | 0.35, 0.4, 0.45, 0.5, 0.6, 0.8, 1.2 |
|---|---|---|---|---|
| Seeds of 3 with a gap | 3 | 0 | 1 | 0 |
| The same at 8bd32a72 | 3 | 3 | 1 | 0 at 0.4 and 0.5; the rest were not run |

- **Cause:** The node [waits 60 s](../giving-up.md#neighbours) for a neighbour's next block, and one would take 24 s at 0.3 Mbit/s. But in the traced run the neighbour never learnt its line's new rate, and lost nearly half of what it asked for.
  Repeated overflows had cut its requests to two datagrams, which are too few to time, and the ceiling falls no lower than 3 Mbit/s.
  Two futile requests put the leading download behind the others. There it starved, and after 10 s it was forgotten, with up to half of its block. So the line was full, and nothing was finished.
  `Gaps.ANeighbourThatNeedsLongForEachBlockIsWaitedFor`, at 0.4 Mbit/s, is near that edge, so a change of timing can turn it red.

| Tried | Outcome |
|---|---|
| An old block waits while an earlier one needs over 5 s of the link | No change in the gaps, since the link's rate is what is wrong. |
| A download that has a quarter of its block is kept for 60 s | No change in the gaps. |
| [An old block waits while an earlier one has got on for over 5 s](client-3800-one-at-a-time.patch) | No gap at 0.3 in two seeds, and all blocks in about 130 s for 190 to 230. At 0.2 there is still a gap, of one or two blocks. Not merged: a neighbour that drips one block would hold up all older ones. |
| [Such a line times two datagrams](client-3800-short-trains.patch) | It learns the rate, and in the traced run finishes one block after another. But its least request, of four datagrams, still overflows the queue, and it gets half of the line. At 0.2 to 0.3, 8 runs of 9 have a gap, for 7. |

- **The real causes:** A default counted as a denial, which [the reprieve](../slow-is-not-gone.md) ends. And the neighbour threw its bytes away, once 886 of 900 kB, in two ways:
  its order ended after 3 s without progress, and a starved download was forgotten after 10. Each earlier try had mended at most one.
- **Fix:** An order lasts while its block has a download. An old block's download that has got on is kept while any other does.
- **Wrong guess:** To keep no download that a relay has contradicted. The relay that prunes does that to all of them.

| Seconds of virtual time for all four, one seed | 0.07 Mbit/s | 0.1 | 0.2 | 0.25 | 0.3 | 0.4 |
|---|---|---|---|---|---|---|
| The bytes alone | 411 | 288 | 144 | 115 | 96 | 72 |
| The reprieve alone | none in 1,500 | | 336 | 273 | 133 | 120 |
| And orders that last | none in 1,500 | | 379 | 144 | 179 | |
| And downloads that are kept | 592 | 388 | 173 | 140 | 112 | 101 |

- **Left:** The neighbour fetches several blocks by turns, and the node sees nothing until one is whole. At 0.07 Mbit/s six blocks still outlasted the reprieve, before the last fix of the table. They are then connected late.
- **Tests:** `Gaps.SoIsOneWhoseLineHasAllButFailed`, unchanged but for its mark, and `Gaps.AndOneThatNeedsOverAMinuteForEachBlock`. `Gaps.ANeighbourThatNeedsLong*` needs 101 s of its 200, and a gap takes ten minutes.
