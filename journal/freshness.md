# What proves a client fresh

## The problem

P8 wants `stale` within 5 s of the last moment at which a client had a path to a running relay. A
client took one answer to a poll as proof of such a moment. The lab's harsh mixtures showed two
answers that prove none:

- The path returns just after the slow path has stopped, and the fast path still answers for 0.4 s.
- The poll waits in a paused fast path, and is answered after the way there has closed.

Either put off `stale` by about 3 s. The simulator had never seen this, because its checker timed
each cause of silence by itself: when a cut handed over to a stop, the 5 s began again.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A shorter life for announcements | It narrows the window, and silences relays that are only busy. |
| Date the proof by when the signer last ran | The signer did run 0.1 s ago, but the path was cut then. The stray answer still counts, 0.1 s less. |
| The slow path answers polls | Polls would load the process that validates, and a poll could still wait in its socket. |
| A counter of signatures in the reply | It needs a new field, and says little more than the `overdue` flag. |
| A later answer must confirm an earlier one | Chosen. |

An answer that is not overdue shows that the signer ran within the last 0.4 s. If its poll left 0.4 s
after an earlier answer came, the signer ran between two exchanges that both worked. The client is
then not stale for 4.7 s from the earlier poll. Polls come every second, so they confirm each other,
and a steady client sends nothing more. An answer that ends a gap gets one extra poll.

The price is that leaving `stale` takes 0.4 s and a round trip longer, and that round trips over
1.5 s cannot keep a proof alive. The rule against answers that came a second late was removed.

The simulator now counts successive causes of silence as one, and one seed in twenty draws such a
handover. With confirmation taken out, 7 of the first 2,000 seeds and 15 of the 24 handover stories fail.

## What the first version got wrong

| Seed | Fault | Now |
|---|---|---|
| 4035955 | A stray answer before a cut was confirmed by a stray answer after it. | Four lost polls in a row discard what is unconfirmed. |
| 4026663 | When the nearest relay became isolated, so did the client, for 50 ms. The other relays are polled every 3 s, and their confirmations were too old. | A confirmation keeps the standing that its relay had at the time. |
| 5008480 | A regular poll came just too early to confirm, and displaced the extra one. The client was stale for 0.2 s. | The extra poll is sent regardless. |

Messages cannot prove that the path and the signer worked at the same instant, only that they
alternated closely. But then each answer is newly signed, and tells of any new block.

## Counting from the relays

A client started a timer of 4.5 s for each relay when it heard of a tip. So hearing late bought time. One that restarted
ten blocks behind said `fresh`. A neighbour that withheld three blocks, so that the tip did not connect, and passed on
true attestations from another of eight relays every 4 s, kept its client `fresh` for 33 s. And a tip that had
gone ahead of its ancestors counted as if they were there. The checker saw little of it, since it too started its
clock when a path opened.

| Option | Why not |
|---|---|
| Compare the relay's signed time with the client's clock | P8 holds whatever that clock says. |
| Ask the relay how old the block is | A new question from every late client, just when the ports are full. No neighbour can answer it. |
| Put the age into announcements and attestations | Released messages keep their layout, and a second kind of each would have to cross released servers. |
| Take a notice's arrival as the time | A wave under overload, or an attacker, delays it by any amount. |
| An answer counts only once the client has its tip | Chosen. |

Only the last was built. Each answer already shows what the relay had after the question left. The last answer whose
tip the client holds is therefore older than the oldest block that it lacks, and 4.5 s from that question is a bound
with no clock, message or timer. In a quiet spell every answer counts at once. The rotating neighbour now gets 4.1 s.

The price is that the bound is early by up to a poll period: a block that takes 3.5 to 4.5 s may show as a moment of `stale`.
Answers could have lasted 4.7 s. That was not taken, since under overload every client meets this deadline for every
block, and the checker's 5 s must also cover a late timer.

A neighbour can still choose the slowest relay, which counted as current for 2 s after its peers were ahead. A relay now holds
its attestations until it has what they had when it was asked. Polls keep the 2 s: a flag on their replies at each block
would make clients poll more.

With the stricter checker, the old client failed 213 of 2,000 seeds, and 331 of 2,000 with neighbours. The new one failed
neither of the new rules in 10,000 of each. Nine of those seeds had a client that was not `fresh` in a quiet spell. They led to
the second row below, and to carrying skipped askers ([neighbour-chain.md](neighbour-chain.md)); the count was not repeated.
On ports that dropped packets at three times their capacity, where blocks were over a minute late, no client broke P8.

| Wrong guess | What showed it |
|---|---|
| A joiner owes itself every block above the first tip that it reports | In 1.5% of seeds with neighbours that tip is a side block, below the one that it started from. The checker now goes by time. |
| A client knows what it lacks | One seed in 20,000 stayed `stale` for good. A new client had followed a rival branch and returned, and then missed the block that it had started above, which it never meant to fetch. That had cost only 2 s before. |
