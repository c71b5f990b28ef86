# Juniors go by arrival while their queue is short

## The problem

On separate machines with ports of 1.5 Gbit/s, `typical` reached 97.7 to 99.9% of its 14,350 clients in 5 s, and the last
after 9 to 22 s. Release 0.1.0 reached 99.97% or more. Seniors are counted by whole blocks, so on such ports five clients in six
were juniors, in 15 cohorts of strict priority.

A request that better ones pass is told a wait that does not hold, or is told nothing because the queue was empty when it
came. Its client asks again, the repeat crosses the reply, and the relay serves it twice. A host of 934 clients counted 9,000 to
25,000 timeouts and 100 to 200 MB of duplicates, against 0.1.0's 5,000 and 61. At a load near 1 those bytes
kept the queue from ever emptying, and they put the youngest in debt: a relay counted 5,000 demotions.

## What was tried

One run each, with `bench/hosts/run`. The timeouts are those of the first four hosts.

| Change | Reach, % | Time-to-all, s | KB a client | Timeouts, thousands |
|---|---|---|---|---|
| None, two runs | 98.25, 99.35 | 19.2, 14.4 | 329, 314 | 10 to 20 |
| A repeat that enters anew reports its whole reply as lost | 64.63 | 28.2 | 236 | 22 to 38 |
| Twice the told wait before a repeat; a third of the port for overtaken blocks, for 15 s | 98.9 | 19.8 | 305 | 6 to 13 |
| That, with more requests in flight | 97.27 | 22.4 | 312 | 10 to 15 |
| Twice the wait; a repeat only renews, and never enters anew | 99.79 | 11.9 | 295 | 7 to 14 |
| A longer wait for short promises; stray requests are withdrawn | 97.73 | 21.9 | 305 | 8 to 16 |
| Twice the wait; all cohorts go by arrival within 1.5 s | 100 | 4.7 | 284 | 1.0 to 1.5 |
| The row before that; all cohorts go by arrival within 0.5 s | 100 | 4.9 | 285 | 1.4 to 3.0 |
| The same; juniors go by arrival within 0.5 s, behind the seniors (kept) | 100 | 4.4 | 286 | 1.8 to 3.9 |

I first believed that the network lost a fifth of what the relays sent, in whole replies that nobody reported. The second row
showed otherwise: about 5% were reported at any rate, so they were crossed repeats, and the ports fell to their floor.

One queue for seniors and juniors lets a crowd delay seniors by half a second for each request, and two tests of P7 said so.
With a queue of their own, juniors cost the seniors nothing. A crowd can delay an older junior that long.

The simulator, at 4% of the size, showed the tail but misled me about the cure. There, lifting the limit on requests in flight
helped, but only because a longer queue stops the forecasts. On real machines it made things worse.

## The wait for a promise

Waiting twice the told time, by 0.5 s more at most, is kept too. In the simulator's crowds, waiting twice as long gave `packets` 61% goodput for 58 at a
load of 1.5, and 53 to 56% for 48 to 52 at a load of 3. It applies only to relays: at an offerer nobody passes, and a
thin uplink missed P1 by 0.13 s with it. Renewing in place of repeating added a point or two, and was not worth a rule.

None of these moved that goodput beyond the noise of four seeds: aiming at 1% loss, one notice in place of two while
the port loses data, full-size first requests behind a queue, and a longest backoff of 3 s.
