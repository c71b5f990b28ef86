# The way up in a hijack

**The problem.** Under attack, the time from a pool to the first relay set the worst block and most of the pool delay. A pool that heard nothing needed up to
0.85 s ([neighbour-41](bugs/neighbour-41-deaf-pool-holds-up-its-block.md)), and a block that had to leave from a hidden address waited 3 s.

Figures are of virtual time, one run each: `world-attack` at an eighth of its size, with the case `real-graph+hidden+no-renting`. Times are in ms.

| Seed 5101; 5103 | Longest way up, hidden blocks aside | The hidden block's | Pool delay | `carried` for each client and block |
|---|---|---|---|---|
| Before | 263; 571 | 3,057 | 187; 648 | 106; 15 |
| Heads down every way, and a wait of 1 s | 128; 87 | 1,057 | 174; 297 | 106; 14 |
| Everyone leaves carriers for a chain, and seeks them later | 159 | | 195 | 2 |
| But pools always seek them; heads go to the carrier's own relay; [relay-40](bugs/relay-40-transactions-confirmed-too-soon.md) | 75 | | 134 | 8 |
| And servers keep theirs (with lanes) | 75; 84 | 1,057 | 133; 291 | 32; 12 |
| The quickest carrier is kept (with the new pull) | 81 | | 135 | 22 |

At the speed of light the pool delay would be 65; 93. The hidden block's second is 125 of seed 5103's 291.

## Heads

`BlindPusher` states the rules. What a relay lacks of a block is its sketch and its private transactions, since other pools have sent the public ones.
A cut-off pool used to count all that it had not itself got through as lacking, so its first push was either useless or the whole block.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When do neighbours get heads? | When no straight path seems sound, or 150 ms after the nearest one's timeout | Always: any server could then list the pools' addresses in peace. So a block found in a hijack's first second waits about 0.2 s. |
| Who takes turns? | One pusher for all blocks, fewest pushes first | A queue's lane for each round: an older block's 48 copies would stand before a new block's first. Not built. |
| What does a carrier get after the head? | A deposit and a sealed copy | Only the deposit: anyone who knows the header can spoil it, and a carrier that hears nothing cannot take it on. Only sealed copies: one for each relay. |
| When do pushes end? | At the next half second after the block is seen | At once: a neighbour that gives the block to one suspect would see whose hidden address that is. |

A first version let a pool that had just started push 150 blocks blindly at 200 Mbit/s into a line of 5. It now gives the relays half a second.

## The hidden address

Word of a block that has got out is back within half a second of its push. So the wait is 1 s from the first blind push, or longer if eight copies take over half a second.
It stays 3 s for a block whose parent is not out, of which no word would come, and for a second hidden address.

In 1,000 seeds of `--pools`, 1,873 blocks left from a hidden address where 1,875 had, and 374 addresses were taken where 363 had been. Of 15 new exposures that were read in an earlier
sweep, most were cuts that ended 1 to 3 s after the block was found. No shorter wait can avoid those. In three the block had reached a relay, which led to the rule on parents.

A block that gets out blindly is less often reported as saved than one that exposes the address ([test-3](bugs/test-3-relaxed-checks.md)): 3 of those seeds show that, before and after.

## Carriers

- A search [never stopped hurrying](bugs/neighbour-42-carriers-hurried-for-ever.md), and one late attestation began it. Other neighbours now have a round trip first.
- Leaving carriers for a chain cost the pools 21 ms, since a relay's own push is a hop shorter. So pools always seek a one-way path. They still report `neighbours` while a chain works.
- Servers keep theirs, since two that left for each other would both be cut off. When they did leave, 12 clients of seed 5102 missed a block whose only relay died 200 ms after it was found.
- Each poll chose another carrier at random, so that a liar was soon left. Most of those are cut off too, and pass it on again. The choice now changes only after a loss or a delay.
- Relays out of reach are polled every 3 s while two relays attest that the mesh is whole. Polls fell from 33 to 25 and hellos from 13 to 7. Without that evidence, P4 needs a poll each second.

## At full size

Seed 5101, one run each in virtual time. The later commit also has manifests, lanes and the new pull. Every promise held in it. Reach was 99.97% in both, with no mining power cut off.

| | a484ba9 | 5b8239b |
|---|---|---|
| Pool delay | 583 | 432 |
| Sends for each client and block; `carried` | 297; 120 | 184; 32 |
| The hidden block: way up; last client | 3,060; 4,580 | 2,296; 3,791 |
| The hijack's first block, last client | 1,651 | 3,074 |
| Later blocks, last client | 1,218 to 2,072 | 1,063 to 1,216 |

Two things got worse, and neither is traced to its cause. The hidden block left after 1.0 s, but then took 1.3 s to a relay where it had taken 0.06. A hidden address is a plain node, so it
sends no heads blindly, and it now leaves one-way paths. And the last clients of the first block were stranded ones with no mempool, who had heard of it within 0.3 s.

At an eighth, with the hijack 50 ms before a block (seed 5103), that block's way up was 23 ms, and every promise held.

## A second pass

Every pool's datagrams were traced, in virtual time.

| Found | Change | Gain |
|---|---|---|
| The hidden block's 1.3 s came from the pool's own blind copies, which overran the line. Both guesses above were wrong. | [hidden-19](bugs/hidden-19-blind-copies-overrun-the-uplink.md) | Through a neighbour, 28 ms from the hidden address to a relay (an eighth, seed 5108) |
| Eight copies take over half a second at 200 Mbit/s, so such pools waited 1.13 to 1.26 s. | Six are awaited. | That excess. In 1,500 seeds of `--pools`, 2,750 blocks left from a hidden address where 2,738 had before this pass, and 581 addresses were taken where 577 had been. Other changes of timing lie in between. |
| Half of the blind heads went straight to relays that were known to be cut that way. | Those go last. | With other changes, the longest way up of seed 5101 fell from 117 to 69 ms. |
| Public transactions that a hijack had kept back counted as private, which made one head 375 KB in place of 35. A pool whose mempool lags named so many that the block had no head. | The split leaves out all that was public. A relay narrows one that is a tenth of the block over its own. | Not measured alone |
| A body that came without its sketch was all news to its relay, so that could sign no head where others signed one. | Its mempool decides. | Not measured |
| Most carriers were cut off themselves, and far away, since the first to answer was kept. A detour also made a pool change to a farther relay. | Each neighbour races the carrier once. Relays are ranked by their straight round trips. | Seed 5101 at an eighth: pool delay from 131 to 123 ms, and `carried` from 27.2 to 25.9 |
| Deposits and blind pushes were two senders. | One sends both. | One queue lane and one class fewer |

Six further seeds at an eighth, two of them aimed at pools' networks and begun 0.1 s before a block, had ways up of 3 to 120 ms. Their pool delays were 99, 112, 160 and 176 ms, and 218 and 250 in the two with a hidden block.

In real time at full size, on 32 cores, 55513e8b and 12992464 ran by turns, once for each seed. The later commit has many other changes too. Each cell is before; after.

| Seed | 5101 (both void) | 5102 | 5103 |
|---|---|---|---|
| From the hidden address to a relay | 3,217; 28 | 42; 2 | 12; no block left from there |
| The wait before that | 1,034; 1,005 | 1,005; 1,012 | 1,611 |
| The longest other way up | 306; 117 | 55; 53 | 151; 32 |
| Pool delay | 1,219; 423 | 272; **341** | 438; 134 |
| Time-to-all | 25,117; 16,521 | 31,035; 22,062 | 6,408; 2,354 |
| Reach, with no mining power cut off | 10.24%; 89.53% | 99.93%; **99.68%** | 99.67%; 100% |
| The lab's lag | 6,804; 3,334 | 803; 1,628 | 1,301; 657 |
| Promises broken | P2, P7 and P8 in both | P2 and P7 in both | None |

Seed 5102 got worse in pool delay and reach, and its last client is late in both commits. Neither is traced.

Weighed and not built:

| Idea | Why not |
|---|---|
| A pool whose only relay is far uses carriers to a nearer one. That is the way up of 93 ms in seed 5105. | Cutting the path to a single relay would then be enough to make pools show themselves to their neighbours. |
| A shorter wait for the hidden address | Word of a head that got out can take 0.65 s, and a pool that hears nothing cannot learn beforehand whether one would. |
| One-way clients subscribe at every relay that they hear. | Renewals cost what the polls do. Servers now keep their lane over such a path, which is what they lacked. |
| A one-way server with a chain polls only two relays, or the others every 7 s. | It would save about 4 or 2 of 150 sends. But a whole network's chains may lead through such paths, so two lying relays could then keep a block back. |
| Every node that hears a relay keeps a one-way path, for its recipes. | It adds 10 to 20 sends, by estimate, and the last clients are those that hear none. |
| A stricter lease for [deadline-14](bugs/deadline-14-throttled-upload.md) | By arithmetic the change of relay comes after 2.2 s, and the block then needs 4.3 s of the 6.2 allowed. Relays would have to combine their parts. |

## What is left

- `carried` is still 26 sends for each client and block in seed 5101. Half are polls, and each takes three sends on average.
- `submit/` is hardly smaller.
