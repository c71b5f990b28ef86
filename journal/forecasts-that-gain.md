# Following a forecast only while it gains

## The problem

In `whole-network` the nodes' forecasts were 78% of the relays' bytes, and gained 39 ms. One relay answered 52% of all requests with `busy`. A quarter of each block is private there, so a
node with a mempool waits for the head on its lanes whatever pages it has. And each follower kept requests for eight pages standing behind a queue of seconds.

## Options

| Question | Chosen | Not built |
|---|---|---|
| What is a gain? | A recipe, or with no mempool a quarter of the block | The bytes that pages gave beyond the mempool. A recipe does not say which those are. |
| Who judges? | The client, which alone knows its mempool and whether it kept up | The relay, which would have to stop for all, those with no mempool too |
| When does it try again? | After 8 blocks, doubling to 64 | After each block. A try costs a whole forecast. |
| The table of requests | One page at a time behind a queue of 400 ms | A share of the table for pages. Blocks evict them already, and a refused request only comes again. |

## Measured

`whole-network` at a twentieth, seed 71, in virtual time, one run each. Of its events only the pause of two relays was kept. The table was cut to a twentieth too, by a change to `Limits` for
the trial, and then showed the full run's share of refusals. The two rules were not timed apart.

| | Before | After |
|---|---|---|
| Forecasts, GB; their share of what relays send | 7.1; 74% | 1.7; 50% |
| Requests for each client and block | 126 | 25 |
| Answers of `busy` | 1,639,500 | 175,529 |
| Time-to-all, ms | 4,428 | 3,431 |
| The six blocks' medians, ms | 1,208 1,382 1,432 1,960 2,449 1,471 | 1,196 1,368 1,325 1,932 2,374 1,450 |
| KB from relays; from neighbours | 627; 2,303 | 322; 2,324 |

The first two of the six blocks are paid for in full, since it takes two misses to pause.

## What is left

The table still fills. My guess is the first seconds, when each follower begins eight pages before it has been told of the queue. A follower that is refused should withdraw all but one.
