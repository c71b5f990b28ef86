# A hidden address without the wait

**Built, and taken out again,** since it exposed addresses that the wait keeps hidden: see [the last section](#why-it-is-out). [The patch](hidden-at-once.patch) puts it back.

## The design

A cut-off pool's block waited 1 s for word of its blind pushes before it left from the hidden address. That set the worst block of four attack runs in six.

| Way | Verdict |
|---|---|
| No wait whenever the public address has no route | One line. It exposes every pool whose blind push gets out. |
| A bitmap of the pools that a relay hears | A pool would need its place in a list that clients are not given, and a wrong place is a false "no" half of the time. |
| Relays note a deaf pool's polls, which sweep all ways anyway | No new datagram. But a sweep takes 3 s, and the safety would rest on another module's timing. Not built. |
| **The pool probes each blind way, and relays sign that nothing came** | Chosen. The word is part of [the survey](dark-mining.md), which every node asks for. |

A finding has 16 marks, each a keyed hash of the survey's root under a silent pool's secret, or a stand-in. So a stranger sees neither who is silent nor how many are.

| Danger | What stops it |
|---|---|
| A blind push would get out | Two rounds of probes, to each address and by each neighbour to each relay, left before the question. A relay passes on any that it gets, and remembers it for 10 s. |
| It would reach a relay that is split off | Both signers must hear all their peers. So the wait is back while any relay is down. |
| A replayed or stale word | The hidden client's nonce, and 3 s of life |
| A lying relay | Two must sign. A false sign of life only brings the wait back. |
| The node's own peers would spread the block | The bridge asks the node whether it has heard a peer in 130 s. If so, or if it cannot ask, the block waits. |
| The block is old, or another's | It must be claimed, and on the tip. `Hidden.NorDoesALoserThatCameThereBeforeARestart` found the lack of that. |

If over 16 pools are silent, the smaller ones wait.

## Measured

On real processes, by a model tester: saved after 0.03 s, against 1.02 s with the wait.
In virtual time, `world-attack` with `hidden+no-renting` and 1,400 nodes, one run each:

| Seed | The block that left from a hidden address | Worst block | Pool delay |
|---|---|---|---|
| 8201 | One, and no block took over 901 ms | 901 ms | 85 ms |
| 8202 | None | 757 ms | 80 ms |
| 8203 | One | 1,037 ms, the hijack's first | 136 ms |

With the wait, a hidden block took 1,656 to 1,965 ms at full size. These seeds were not run with the wait, and the surveys have since been made rarer during a download. So a run by turns at full size is still owed.

## Why it is out

No address may be exposed that the wait would have kept hidden. `LateWayOut.ExposesNothing` cuts a pool off for 10 s, and opens its way out at a given time. In virtual time:

| The way opens, ms after the block | -2,000, -1,000 | -100 to 500 | 600 to 900 |
|---|---|---|---|
| With the wait | Hidden | Hidden | Exposed |
| With the skip | Hidden | **Exposed** | Exposed |

The blind pushes are repeated after 500 ms, and the rest of the second is for word of them. Until a way opens, the pool, the relays and the hijacker have all seen the same as in a hijack that lasts.
So no evidence, however fresh, can end the wait before 500 ms, a way to any relay, the mesh and the way back have passed. That is the second, less what the paths happen to be shorter than the worst.

| Fresher evidence | Why not |
|---|---|
| A survey that is asked for after the block | It covers the first pushes and not their repeat. It must leave 500 ms after them, and takes a round trip and the relay's round of its peers. A question off its beat, just after a pool's block, also marks the address. |
| Relays sign every 100 ms whom they hear, for every node | The window shrinks and stays open, for 17 times the surveys. |
| The hidden address sends the block to one relay only | That is the exposure. |

**What it gained:** 1 s for a cut-off pool's first block, so hidden blocks at full size are back at 1.7 to 2 s, and the target of 0.9 s cannot hold for them. Later blocks never waited, as the address is exposed by then.
The gain was also rarer than the lab showed. A bridge beside a real node kept the wait for a hijack's first 130 s, and every pool while any relay was down.

**The block that waited all the same** (seed 9104 at full size, traced) came 5.0 s into the hijack. Its pool had been deaf for long enough, and three relays had marked it silent. But that survey had been asked for 268 ms after the
second round of probes, where 500 were needed, and no later one had come.
