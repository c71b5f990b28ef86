# A hidden address without the wait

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

**What is left.** A way out that opens in the 4 s before a block, or the second after it, cannot be known of. The old rule would have kept that address hidden. No rule without a wait can.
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
