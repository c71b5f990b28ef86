# deadline-3202: beside a crowd, some admitted nodes get no block at all

- **Found by:** `ambush-modest` in real time on 44 hosts, seed 7404, in one valid run. It broke P2 and P7. **Fixed** in virtual time, and not run on those hosts again.
- **How it showed:** Half of the deliveries took under 3.8 s and 99% under 4.7. But 59 nodes were late with the first block, and 21, 25 and 27 lacked the three blocks when the run ended after 17 s. Their polls and requests were answered throughout.

## What the trace shows

The run records the events of each block's three slowest clients, and no relay's accounts.

- **They were not taken for newcomers.** Each was pushed the start of the first block. Client 95 had 810 of about 1,270 datagrams after 1.8 s, and client 267 was still served at 4.4 s. The relay whose figures were read counted 16,500 seniors, for 14,000 nodes.
- **The relays answered late.** Client 95 asked relay 1 at 855 ms and had data at 1,468. It asked relay 6 from 977 ms, and had data at 1,788.
- **The client did not wait.** It gave up after about 50 ms, asked each of the eight relays in turn by 1.4 s, and began again. By 1.8 s it had sent about 28 requests, for a block that takes six.
- **From then on it got no data,** of that block or the next two.
- That relay's table of requests was full, and it sent 1,567 requests back at their turn, for a debt.

## The cause, by reading

1. The rule that waits for a late reader (`Download::on_deadline`) needs a relay to have told of a queue. Early in a wave none may have, and a node that has heard of none also asks for everything at once.
2. `Download::withdraw` sends no withdrawal for an unacknowledged request after two silences, or without a token, since it is probably lost. Here such requests were only late.
3. Each is charged when it enters, summed over the mesh. `Scheduler::drop` refunds none that has gone a block's places back, nor one beyond its share that expires.
4. A debt of one block ends the first copy's exemption, and is 16 places. The 30,000 newcomers span about 9, and their queue never ends. A block of debt drains in 47 s, and the further requests can add to it.

So this is [deadline-1's debt](deadline-1-crowds.md#in-real-time) again, whose fixes cover only debts of under a block.

**Is it the lab's?** The delay may partly be: the relays' hosts were about 80% busy, mostly in the kernel, and they also run the lab's own threads. The swarm lagged by 698 ms at worst, so a late host of clients is not ruled out either.
But a real relay under such a crowd can be as late, and half a second of that must not cost a node its blocks.

## In virtual time

`tessera-sim --crowd herd --clients 140 --captive 0.1 --block-time 2.3 --load 0.46 --newcomers 300 --patience 10 --late 0.6` shows the same: a node asks six relays within 0.6 s, withdraws nothing, and is then put back at every turn.
The reading had missed one thing. Most of those requests are *served*, since a node withdrew them only when their late promise came. So a refund alone ends the stop, but leaves a debt for real copies.

| Longest wait in s; a star marks a run that ended with a block lacking | Seed 0 | 1 | 2 | 3 to 8 |
|---|---|---|---|---|
| Before | 25\* | 25\* | 9.2 | 8.9 to 25\* |
| **A:** a relay refunds all that it has not sent | 12.0 | 13.5 | 9.1 | |
| **B:** a node withdraws each request that it gives up at a relay | 6.3 | 6.8 | 7.6 | |
| **A and B** | 6.3 | 6.8 | 7.6 | 5.1 to 8.7 |
| A and B, but no withdrawal after three silences | 8.4 | 10.0 | 9.6 | 5.3 to 9.3 |
| Only two datagrams are asked for while nothing comes | 9.2 | 10.0 | 8.0 | |
| That with A and B | 6.9 | 9.4 | 5.3 | |

A adds nothing to B here. It is for withdrawals that are lost, or for which the send budget has no token. A relay that seems cut off beside a neighbour is still sent none.

- **The guard.** What was sent stays a debt. The old rule refused some refunds, but not those of a quick withdrawal. So a liar could fill its account to the ceiling and withdraw, which paid off what it had been sent. Now there is no refund in the last place. One that withdraws before the mesh has reported can still do so, and gains no more than by a port for each relay.
- **Cost.** On `smoothed` ports at three times their load, a client sends about 4% more and 8% more deliveries are late (seeds 101 to 106). Two of those six runs do not recover in time, before and after: see [deadline-7](deadline-7-load-below-capacity.md).
- **What is left** is [deadline-1](deadline-1-crowds.md): 1 to 6% of the nodes are still late. The two that were traced stood in the queue of the busiest relay.
- **Tests.** `Crowds.NewcomersStopNoAdmittedNodeWhenRelaysReadLate`, `Unsent.*` and `Downloading.ItLeavesNoRequestBehindAtRelaysThatReadLate`.
