# deadline-3202: beside a crowd, some admitted nodes get no block at all

- **Found by:** `ambush-modest` in real time on 44 hosts, seed 7404, in one valid run. **Open.** It breaks P2 and P7.
- **How it showed:** Half of the deliveries took under 3.8 s and 99% under 4.7. But 59 nodes were late with the first block, and 21, 25 and 27 lacked the three blocks when the run ended after 17 s. Their polls and requests were answered throughout.

## What the trace shows

The run records the events of each block's three slowest clients, and no relay's accounts.

- **They were not taken for newcomers.** Each was pushed the start of the first block. Client 95 had 810 of about 1,270 datagrams after 1.8 s, and client 267 was still served at 4.4 s. The relay whose figures were read counted 16,500 seniors, for 14,000 nodes.
- **The relays answered late.** Client 95 asked relay 1 at 855 ms and had data at 1,468. It asked relay 6 from 977 ms, and had data at 1,788.
- **The client did not wait.** It gave up after about 50 ms, asked each of the eight relays in turn by 1.4 s, and began again. By 1.8 s it had sent about 28 requests, for a block that takes six.
- **From then on it got no data,** of that block or the next two.
- That relay's table of requests was full, and it sent 1,567 requests back at their turn, for a debt.

## The likely cause, by reading

1. The rule that waits for a late reader (`Download::on_deadline`) needs a relay to have told of a queue. Early in a wave none may have, and a node that has heard of none also asks for everything at once.
2. `Download::withdraw` sends no withdrawal for an unacknowledged request after two silences, or without a token, since it is probably lost. Here such requests were only late.
3. Each is charged when it enters, summed over the mesh. `Scheduler::drop` refunds none that has gone a block's places back, nor one beyond its share that expires.
4. A debt of one block ends the first copy's exemption, and is 16 places. The 30,000 newcomers span about 9, and their queue never ends. A block of debt drains in 47 s, and the further requests can add to it.

So this is [deadline-1's debt](deadline-1-crowds.md#in-real-time) again, whose fixes cover only debts of under a block. No debt was logged, so that is not proven.

**Is it the lab's?** The delay may partly be: the relays' hosts were about 80% busy, mostly in the kernel, and they also run the lab's own threads. The swarm lagged by 698 ms at worst, so a late host of clients is not ruled out either.
But a real relay under such a crowd can be as late, and half a second of that must not cost a node its blocks.

## Next steps

1. Write the story: eight relays read 600 ms late for the first 2 s of a block, beside newcomers. Log the node's debt. No test has this bug yet.
2. Charge the mesh-wide debt for what was sent. What only stands should count for its place while it stands, and be refunded however it ends. That must still hold off `crowd-first`.
3. Let a client withdraw every request that it moves while that relay answers its polls, and keep what stands anywhere within its share of the block.
