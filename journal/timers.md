# The timers that make a client send, and the bound on what it sends

The aim was at most 20 timers. **There are 31**, and `src/edge/client/timers.h` lists them.

## Method

A timer is a deadline that a module keeps, and whose passing alone can cause a datagram. One that is kept for each
relay, block or request counts once. One that never wakes the client, and is only looked at when a poll does, counts
too. Seven kinds of pacer, which only delay what something else has called for, are named and not counted. The earlier
count of 49 left no list, so the two may not draw the line in the same place.

## What went

Reading the client found 34. Four went:

| Timer | Now |
|---|---|
| A forecast's request for a list, beside its report | One timer sends either. It asks for a list if it has none, or has got no page since the last time. |
| The pause after a failed page | It ends with that timer's next message. |
| A server's backoff for a newer certificate | Asking one holder at each new tip failed its test: with no new block, a server kept an old certificate. The timer is back. |
| One poll of all watched neighbours, a second after the relays were lost | Deleted. The search for a chain and the chase of a stuck block poll them anyway. |

Of 3,000 seeds of each family, those that failed before and after were 2 and 2 with relays alone, 6 and 5 with
neighbours, and 11 and 11 with hidden addresses. That is too few to show a change of one in a thousand.

Not tried: the five timers of the tracker (20 to 24 in the list) could be one round for each holder. The roster, the
directory, the listing and the renewals (5, 6, 29, 30) could be turns of the review. Those two steps would leave 23.

## The bound

One bound for all seeds had to be as wide as the worst of them, and held nothing. There are now two. The needed depths
are from 1,500 seeds of each of the four families, and the crowds.

| | Tight: rate, depth | Needed | Loose: rate, depth | Needed |
|---|---|---|---|---|
| Node | 100, 150 | 53 | 500, 2,700 | 952; 2,214 in further seeds |
| Pool | 200, 400 | 212 | 500, 3,100 | 2,495 |
| Serving port | 100, 250 | 180 | 500, 700 | 445; 1,103 in one seed, which fails |

The tight one holds crowds, and seeds with relays alone. I expected only the seeds that submit 106 blocks at once to
need the loose one. But under a trial bound of depth 600, 2 to 4% of the seeds with chains of neighbours failed too.

**The budget does not stop a storm that is answered**, since each answer pays for the next question. One such loop is
mended. A client whose first relay was failing reviewed its relays with every datagram, and each review offered a block
to a relay that lagged, whose answer was the next datagram: 2,400 offers a second. Only the periodic review
offers now. These were seen and not mended, though a change of timing can hide one:

| Seed | Storm |
|---|---|
| `--neighbours` 88100225 | A pool with 106 blocks sends 1,900 offers in a second. Many are answered `deferred`, which gives the token back. |
| `--neighbours` 6025 | A node with 106 blocks offers them and refuses the relays' requests, 14,000 to 17,000 datagrams beyond the loose rate. |
| 6260 | A node's requests to an archive are answered `absent`, and it goes 1,500 beyond the tight rate. |
