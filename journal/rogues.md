# What rogue neighbours cost at scale

**Problem.** Every story in the simulator passed with each kind of rogue. The first lab runs with three in
ten servers rogue did not. They were `world-attack` at an eighth of the size, without its flood and poison,
on 8-core machines; one run for each cell.

| Kind | Reach at first | After | What was wrong |
|---|---|---|---|
| `silent`, `stall`, `old`, `leave` | 99.8% | | |
| `corrupt` | 25.9% | 98.4–99.8% (three runs) | The cost of finding a liar out |
| `invalid` | 72.9% | 99.5% | Offers multiplied at each hop |

## Corrupt data

The simulator's blocks were 20 KB, so fetching one again cost nothing. With 1.5 MB and a mempool, the 30 KB
that a node lacks lie in all 16 segments. One wrong piece spoilt them all, the node fell back to the whole
body, and it drew its next source from the same 30% of liars. Nobody was blamed, since a sketch can also
fill a body wrongly by chance.

| Change, each on top of the last | Reach, seeds 32 and 33 |
|---|---|
| None | 25.9% |
| Blame a neighbour even after a sketch; remember it across blocks; try the sketch again with another | 19.8%, 94.1% |
| Check each segment from a neighbour as it completes; keep the download, and its claims, after a second liar | 29.7%, 95.0% |
| Take a malformed sketch for a lie; blame the neighbour where it wrote beside a relay; let the swarm compare a mended body | 99.8%, 98.4% (both seed 32) |

My first two guesses gained almost nothing, and a trace showed why. The rogue's sketch usually did not
parse, which the download took for "no transaction is known", so it never came to blame anyone before it
had asked for 1.5 MB. And in the lab a body that had once held a wrong byte was hashed, parsed and prepared
by that client alone. The swarm took 127 core-seconds, against 50 without rogues, and lagged by over a
second. The last row changed both at once, so I cannot say how the gain divides.

## Invalid blocks with real work

A carrier cannot tell such a block from a valid one. Each submitted it as its own: to two more neighbours
every 0.6 s, with a new nonce in each repeat, and every nonce went up by two ways at every hop. A run had
822,000 offers. The widening was also shared by all of a client's submissions, so a server that was never
idle ended up offering everything to everyone.

Now each submission widens by itself, a carrier's more slowly, and a carrier's offers to neighbours ask for no
receipt: 176,000 offers. That broke three simulator seeds in 1,500, because a carried block then never
counted as delivered and its child waited for it. So carrying ends when a relay has announced the block.

A relay's rejection is not signed, and so cannot be passed down. An invalid block with real work therefore
still crosses the cut-off region once. It costs its miner a block's reward.

## An invalid block held the valid one up at each hop

With mixed rogues, a block from a stranded pool took 2.4 s to its first relay, and the trace was full of offers that found no place. A port had one place for each
network. An honest carrier had already filled its own with a rogue's invalid rival, which has real work and cannot be told apart, so the valid block waited 0.7 s at each
hop. A network now has three of eight places. On that seed, at an eighth of the size, the block took 0.46 s. With every rogue of the `invalid` kind it still takes up to 1.4 s.

## A staller as the only source

In every run with mixed rogues, a node or two without a mempool took 4 to 7 s. After a corrupt segment a download takes one source at a time, and chose
again only when nothing was in flight. A staller's requests overlap, so that moment came by luck: after 2.7 s in the one trace that I caught. It now stops asking
a source as soon as another is better, and changes over once the flights have ended. The test for it took 1.85 s before and takes under 1 s. The full-size runs are from before this.
