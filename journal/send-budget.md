# One budget for all that a client asks

## The problem

Forty-nine timers made a client send, and most of them sent more when less came back. Each had been
added for a failing seed. Together they turned loss into load.

## The design

`Egress` is the only holder of the socket. Each question takes a token from one bucket, and each
useful answer gives one back. So a client that is served is never slowed, and one that hears nothing
falls to a steady rate. With the other two changes, clients on `packets` at 0.7 went from 13.5
datagrams a second to 4.1.

Doubled polls, subscriptions and follows are gone, and so are the quick repeats to relays that
another covers.

## What failed

- **A steady rate large enough for every duty.** On `smoothed` ports the clients then sent 31
  datagrams a second, and goodput was 30%. While a relay serves the client the rate is now 5 a
  second, and answers pay for the rest.
- **Only data gave a token back.** A near relay that denied a block drained the bucket. Every answer
  but `busy` now does.
- **One level for all.** Requests that waited for a token took each as it came, and a client whose
  bodies were dropped never asked its neighbours. Under a delay of 1 s, repeated polls did the same to
  greetings, and two fixed seeds missed P8. Each kind now leaves a part of the bucket to the next.
- **Strict priority.** Whatever came last could starve. Questions to one silent relay kept the
  bucket so low that a download asked once in 2 s, and that the only honest relay was never polled
  while the near one sent false bytes. A request may now borrow a token every 400 ms, and every relay
  is polled after three periods. The least rate went from 3 a second to 5. Three periods were too
  long for a relay that no other covers: in one seed of 15,000 it lost its disk, missed its only
  witness, and broke P4. Such a relay is now polled in every period.
- **Moving a silent request early,** to a neighbour that had just claimed the block. The move and the
  choice of a supplier disagreed, so a relay withdrew and asked again 1,900 times in a second.
  Relays have no budget, which is why the simulator's check for storms found it there first.
- **A rate for each neighbour, always.** With 32 neighbours that was 48 a second, which requests to an
  overloaded relay could spend. It now applies only while no relay serves.
- **Dropping the uploader's rank by loss.** Samples for four relays that swallowed bodies filled a
  1 Mbit/s queue, and the one neighbour that worked waited 3 s. A backoff for each path did not mend
  that. Two lanes did: a path that has acknowledged nothing of its last sample goes second.
- **A first repeat after a round trip and 100 ms.** A node left with its farthest relay missed 1.6 s
  at one phase in seven. The first repeat now waits 50 ms, and later ones 100.

## A fault that was there before

A round trip measured behind the client's own data is corrected by an estimate of that queue. An
error of 3% in the link's rate then added to the estimate with each request: 300 ms grew to 340, the
window with it, and a 3 Mbit/s line overflowed. Such a sample can now only lower the estimate.

## Storms that the send meter found

Each is a seed of `--neighbours`.

| Seed | What was sent | Cause | Mend |
|---|---|---|---|
| 72400750 | 5,400 offers a second | While the nearest relay was failing, every wake-up ran the review that offers blocks to a lagging relay. The answer was the next wake-up. | A failing relay renews only the subscriptions. |
| 72201248 | Up to 2,400 requests a second, which replays multiplied | Past the true end of a block of false size, each request is a probe of two pieces. A striped download had only the link's window, in bytes, to bound their number. | At most one probe in flight for each stripe. |
| 72000695, 72500570 | 700 to 1,000 carried datagrams a second | Two servers had chosen each other, so each datagram went round until its eighth carrier. | Split horizon. Longer loops still end at the eighth. |

Two more are no loops, and are not mended. In 72100028 a pool whose bodies are blocked repeats 106 offers to 11 takers, 575 a
second, and answers 100 requests a second. That is the pace that `kSubmissionsAtFullPace` sets, and it is over the meter's 500 for
as long as the block lasts. In 72200997 and 72300397 a serving port passes on answers for 106 blocks at once. Both went
under the bound with an unrelated change to the serving port, so others like them may not.

## Mends that single seeds called for

None of these was measured apart from the seed or test that it mended.

| What was seen | Mend |
|---|---|
| The only holder had once sent damaged bytes, and was not asked again for 10 s | A held request no longer counts as an answer, which left 8.6 s. What counts against a holder now wears off while nothing comes. |
| Two servers passed 5,700 carried datagrams between them in 1.8 s | The rule against carrying back compares hosts, since a client sends from another port than it serves at |
| A lease kept a sketch of 785 bytes from its takers, and P1 was missed by 0.2 s | A part of one datagram is never barred. I did not find who held the lease, so this may only have moved the timing. |
