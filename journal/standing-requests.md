# Requests that stand

## The problem

In 0.2.0 a request lived for its asker's patience. The relay repeated its promise while the request
waited, the client asked again with more haste, and near the end it asked two relays at once. So
waiting cost datagrams, and the longer the queue, the more of them. On ports that count packets, at
0.7 of capacity, real processes gave 47% goodput, 49% reach and 13.5 datagrams a client and second,
and never recovered. [crowds.md](crowds.md) has the simulator's table.

## The design

A request keeps its place until it is served or withdrawn. It is acknowledged once. A repeat has the
same token and costs no place. One table, `RequestTable`, does this for the fast path, the archive,
serving ports and uploads, where there were four queues. The order is by ticket age and debt alone;
nothing that a client says moves it forward.

The request's layout is unchanged: the byte for haste now reports loss, and a released client's 0 to
2 reads as under 1%.

## What each part gained

Real processes, 718 clients, unless it says simulator (287 clients).

| Step | Case | Before | After |
|---|---|---|---|
| Standing requests, with [loss feedback](loss-feedback.md) and [the budget](send-budget.md) | `packets`, 0.7 | 47% goodput, 49% reach | 69%, 93% |
| Moving a request to a relay that should be twice as quick (simulator; moves off, then on) | `packets`, 0.7 | 83% reach | 99% |
| No demotion for a change of cohort (simulator) | `packets`, 0.7 | 32% of data served as over the share | 1% |
| Finish a begun block first, and let it keep the link | `slow`, 3, 24 runs and 16 | 53 to 79% goodput | 64 to 82% |

The three parts of the first row were built together, and I did not measure them apart.

## What failed

- **Strict order by age starved the youngest** when blocks came a little faster than the port. A
  block that the next has overtaken may now pass, with an eighth of the port.
- **Moves thrashed.** Where all queues were long, clients made 7,400 withdrawals for 1,500 downloads.
  A relay now quotes at least the age of its oldest request, and each move must promise more than the
  last. That left 1,800. Forbidding moves was worse, as the table shows.
- **A move looked like greed**, since the refund from the first relay came after the charge at the
  second. A request now enters by what this relay has seen, and steps back only at its turn.
- **I blamed lost usage reports** for 1,500 demotions in one run. Counting showed that 99.7% of them
  arrived. The cause was that a cut of the port's rate moved the cohorts' bounds, and the request's
  place was compared with a newer one.
- **I blamed pushes and the passing lane** for half-finished blocks under overload, by a sum that
  happened to fit. Turning either off changed nothing beyond the noise: one build gave 53 to 75% in
  eight runs. Runs fell into two kinds. Where clients had been admitted within one tick of the
  admission clock they took turns, and each new tip's small first request slipped in ahead of the
  older block's last. A download that waits for the link now holds it against later ones.
- **Counting seniors by the bytes that they really take** would let a crowd that lies in wait become
  senior. They are still counted by whole blocks.

## What the model tests found

They were written against the headers' rules, by a model that wrote none of the code.

| Fault | Mend |
|---|---|
| A relay that promised 100 ms and sent nothing held a download for ever | A broken promise counts against the supplier |
| Asking for another block and withdrawing paid off a debt | A refund goes where its charge went |
| Past an account's ceiling, a tiny block was free | The debt no longer comes from the account's change |
| The seniors' pool took in the lane that overflowed it, so a crowd that asked first passed its elders | That lane stays out |
| A new request with a finished reply's token passed every lane | The token is forgotten |

## What it costs

I first deleted every spare request. The worst block of `typical` at full size then went from 437, 451
and 452 ms to 803, 587 and 615: among 14,000 clients, someone always loses a repair too. So one case
is back. After a loss, a last request of up to six datagrams to an idle relay is sent twice. Two runs on another machine then
took 622 and 659 ms, so that guess explained little of the loss. [The last round trips](last-round-trips.md) has the causes.

`herd-wan`, in which nobody serves, went from 2.80, 2.82 and 3.01 s to 3.26, 3.24 and 3.12. The first tenth of the clients finish at 1.8 s where they
took 0.9, since nobody is favoured for lacking little, and timeouts rose from 7,000 to 27,000. I have not traced those.

Large requests have no spares. A client 200 ms from its relays that loses every other
request has a full block after about 1.25 s, where spare requests gave under 1 s. Its test now allows
1.4 s.
