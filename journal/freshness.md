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
alternated closely. `docs/promises.md` states what is left.
