# The timers that make a client send, and the bound on what it sends

The aim was at most 20 timers, and `src/edge/client/timers.h` lists those that are left.

## Method

A timer is a deadline that a module keeps, and whose passing alone can cause a datagram. One that is kept for each
relay, block or request counts once. One that never wakes the client, and is only looked at when a poll does, counts
too. Seven kinds of pacer, which only delay what something else has called for, are named and not counted. The earlier
count of 49 left no list, so the two may not draw the line in the same place.

The shared `Retry` had a fault, which a fixed seed showed only when built with Clang (`--pools` 18). A neighbour passed on several relays' holdings in turn. Each round fell
on those that had no orphan, so the rest after a vain read never ended, and a fork went unread for 10 s. Any round now ends it.

A download had two more. A push that is awaited is now a flight like any other, with that deadline. The second side of a race
waits only while the first's next deadline is soon enough, and so needs none. A download that is forgotten withdraws nothing,
since its requests have run out by then.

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

Then eleven more went:

| Timers | Now |
|---|---|
| Renewals, the roster, the directory, the listing, the choice of neighbours, the survey, a server's certificate, the long reads' turn | Duties of the review. Reviews are numbered, and a duty is done in those with certain numbers. |
| The silence that ends a long read | A count of its reader's timeouts. Pauses need no rule any more. |
| The poll that confirms the end of a gap | The answer brings the next poll forward. |
| A holder's turn to be read, and the question for its checkpoint | Rounds of the one `Retry` that its holdings had already |

The long reads' turn and their silence were one line of the list. **The code did not shrink**: deadlines went, but the
work that they called for is the same. With the mends below, `src/` has 61 more lines, and the policy code 15.

These figures are of the merges and the mends together:

| | Before | After |
|---|---|---|
| Failures in 2,000 seeds from 41000000: relays alone, `--neighbours`, `--pools`, `--rogues` | 0, 3, 2, 3 | 0, 2, 1, 2 |
| Of 29 seeds in which a node or pool had once passed its bound, those that still do | 22 | 12 |
| `--crowd herd`, seeds 7001 to 7003: sends for each client and block | 24.8 to 25.4 | 24.0 to 24.2 |
| `--crowd overload`, the same: sends; goodput | 25.7 to 28.0; 64 to 67% | 25.7 to 27.9; 63 to 65% |

Tried and dropped:

| Attempt | Why |
|---|---|
| A count of reviews in each module, such as a subscription's age | That is a deadline in other units. Only the listing keeps one, for its backoff. |
| Repeating a new subscription in the next review, where it had been after 0.1 s | Six of seven failover stories failed. It now goes twice at once. |
| The chase as a duty of the review | Not measured. It would wait up to 1 s at each hop for 0.4 s, and needed a count and a wake-up of its own. |
| Asking for neighbours in reviews 0, 1, 3 and 7 | The second came before servers were listed at all relays, and two stories missed a server. It is 0, 2, 4 and 8. |

Moving the phases broke stories that had passed by luck:

| Fault | Mend |
|---|---|
| A miss was counted only when the poll's repeat left, and the budget holds repeats back. After a hijack a node left its one live relay for dead ones. | An overdue poll counts as a miss when relays are ranked. |
| A node's second relay changed with every jitter, and each former one went on sending notices: seven of eight in one story. | A subscribed relay has 5 ms in hand. |
| New holdings threw away a read for a side block, and six more relays were asked: 21 questions where 12 are allowed. | The read goes on until the missing parent is known. |

Two more were seen under other phases, and not mended. A block that comes while its parent is still being pushed to
pools cancels the parent's recipes to nodes. And a replayed carried poll draws two datagrams, the carrier's and the
relay's, where the story of replays allows one.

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
offers now. Two more are mended:

- Every `received` from a relay that lagged drew a catch-up offer of the next block, so each of 106 submissions set off
  its own run: 3,100 offers in a second (`--neighbours` 72300397). Only the answer to the last catch-up offer counts now.
- A relay's `deferred` counts as delivery, so all 106 blocks of a deep fork then went to every neighbour too, which
  takes none before a relay has signed for its parent. Neighbours are now offered only the first. The pool of
  `--neighbours` 41000616 went from 8,181 datagrams beyond the loose rate to 1,745.

The repeats to relays remain, since those count a deep fork's work from its offers. So do these, though a change of
timing can hide one:

| Seed | Storm |
|---|---|
| `--neighbours` 88100225 | A pool with 106 blocks sends 1,900 offers in a second. Many are answered `deferred`, which gives the token back. |
| `--neighbours` 6025 | A node with 106 blocks offers them and refuses the relays' requests, 14,000 to 17,000 datagrams beyond the loose rate. |
| 6260 | A node's requests to an archive are answered `absent`, and it goes 1,500 beyond the tight rate. |
