# The last clients of large blocks

## The problem

With [spare lanes](spare-lanes.md), `whole-network` still took 5.9 s at full size and broke P2. Its last clients had no mempool, and got pairs of rival blocks.
Every lane message, claim and request was traced at a 35th and a twentieth of the size. No last client was late for lack of capacity.

| Cause | What the trace showed | Mend |
|---|---|---|
| Rates only fell | Each overflow multiplied all running rates by a factor, while each further stripe began at the full rate. So the old ones looked late and were replaced. One client's lanes fell from 1,832 to 72 kbit/s. | Every rate is the line's, divided by a count of stripes. A further stripe is expected to take what the line has left. |
| Two bodies for one race | A line of 55 Mbit/s was pushed 8.6 MB, and lost so much that stripes ran out of mends. | A leaf stops the second body, and requests what the first does not give: 1.8 MB. |
| Nobody claimed a side block | A Have names only a tip. A leaf that had its head before its parents had the block waited 0.6 s, and then queued at the relays for up to 2.4 s. | A server tells the leaves that it has sent a large head when it has the block. |
| The sketch was fetched twice | After a rival or a liar a download wants its sketch again, though its head is at hand. | The head is handed over again. |
| A hijack passed for an overflow | It cut one reply short, and a line of 180 Mbit/s gave its lanes 13. | Lanes heed an overflow only if it is shared or repeated. |
| A hijack began in mid-stripe | All lanes fell silent, and further questions put the stall off by 1.4 s. The download then tried the same dead neighbours one by one. | If several stripes break off, it stalls after 350 ms, and the silent count as failed. |

## The floor

These are worked out, for a line of 50 Mbit/s and no mempool. A body is 4.3 MB on the wire, or 690 ms, and servers can first send one at 0.6 to 0.8 s.

| Case | ms |
|---|---|
| One block | 1,400 |
| Two rivals, which differ by 44%: a body, two round trips, a sketch and the difference | 1,800 |
| Two blocks in a row | 2,100 |
| Two rivals, and a hijack that cuts all parents just before the first body ends: 350 ms to notice, one try, and both from a far relay | 3,300 |

So 3 s cannot be met for such a client if a hijack begins about 1.3 s after a race. A miner that is stranded adds 0.2 to 1.3 s to every case.

## What each change gained

All figures are of virtual time, in ms, and each is one run. The scenario has a 35th of the clients and ports, a mesh at full speed, one lasting hijack of 12 prefixes, and no flood.
Its five blocks come at 0, 3.5 and 8 s, with two rivals. That is about 9,000 deliveries. One block of seed 202 left from a hidden address, and 1.9 s of that wait are taken off.

| Change | Seed 202: p99; p99.9; last | Seed 204: p99; p99.9; last | KB from neighbours |
|---|---|---|---|
| None | 1,753; 2,524; 3,432 | 2,386; 2,955; 3,732 | 1,914; 2,170 |
| Even shares, and one body of a race | 1,671; 1,930; 2,031 | 2,813; 3,484; 4,251 | 1,892; 2,202 |
| Also claims after a head, and the head again | 1,668; 1,949; 2,399 | 2,188; 2,573; 2,975 | 1,902; 2,258 |

The second row made seed 204 worse, since it sent more leaves to the relays for a side block. That is how the missing claims were found. The rule on overflows was not timed alone.

The early stall was timed with one pair of rivals and a hijack of 100 prefixes 1 s later:

| Seed | Before: p99; last | After |
|---|---|---|
| 72 | 3,562; 5,350, and P2 broken | 3,319; 4,723 |
| 73 | 3,710; 5,809, and P2 broken | 3,637; 4,930 |

With the hijack before the blocks it changed neither the times nor the bytes. An eighth of `world-herd`, seed 103, takes 992 with all of these, and took 997.

## At a twentieth

`scale/twentieth-of-whole-network.toml`, seed 72, **still breaks P2**, so deadline-57 is open. It took 6.0 s before, 5.6 s without the early stall, and 5.9 s with it and with other changes of the same day.
Its last two blocks are rivals, and the second hijack begins about a second after them. The other five took 3.1 s at most in the last run. Its last client got no lanes, since its line's rate was held at 11 Mbit/s for 52.
Why was not traced. It then needed 1.6 s to find a relay.

## At full size

**The target is missed, and P2 is still broken.** These runs are of c87001e3, in virtual time, with seeds that were fixed beforehand. Seed 9212 was stopped after 900 s of real time, and has no result.
No seed was run both before and after these changes.

| Seed | Time-to-all | Each block's last | Worst p99 | Pool delay | Reach | Mining cut off | Late deliveries | KB from relays; neighbours | Answers of `busy`; `queued` |
|---|---|---|---|---|---|---|---|---|---|
| 9211 | 7,120 | 2,008; 6,249; 6,383; 7,120; 3,743; 3,159 | 2,065 | 478 | 99.84% | 0% | 122 | 298; 2,387 | 318,000; 2.2 million |
| 9213 | 5,622 | 1,845; 3,585; 3,001; 2,746; 3,198; 5,622; 5,109 | 2,448 | 535 | 99.98% | 0.83% | 2 | 294; 2,310 | 364,000; 3.2 million |

Clients were sent 1.7 to 1.8 times what they lack. Seed 9211's late blocks are single ones, 6 to 12 s after the first block, and their last clients are stranded. **Those were not traced,** and no smaller run showed the like.
So it is not known whether a change of the same day brought them: run that seed on 63fea618 first. Seed 9213's last clients are stranded and have no mempool, in a pair of rivals.

## What failed

| Tried | Result |
|---|---|
| After a large head, a leaf with no mempool takes heads and requests the rest, and lanes are slowed at a tenth too much | The mean of the last 20 fell from 2,644 to 2,512 in one seed, and stayed at 1,965 in the other. It saves 30 KB. Where servers have no mempool they have no heads to push. |
| Servers' gaps pass pools' large requests at a relay | In one block of four, servers were done 110 ms sooner. Stranded pools were no sooner, since those with a one-way path make such requests. |
| No question before a parent's whole load has passed, and no ninth stripe that has not begun | 1% fewer bytes, and medians 20 ms later |
| The same in `world-herd`, with no ninth stripe at all | 993 against 992 |

## What is left

1. **Two heads for one block.** In that last run the relays split two of seven blocks in two ways, and most clients were pushed parts of both heads. Those blocks' medians were 250 and 550 ms later than in the run before,
   where that hit only 50 clients. By the code, a relay keeps its own split if that is the smaller, even when a peer has already announced the other. The earlier split should stand. A relay can tell that from its arrival and half of the round trip.
2. **A hijack's first seconds.** A client that loses its parents and most relays in mid-block tries the others one at a time, for 1.3 to 2.5 s. Two downloads repeat the same search,
   and half-finished stripes are lost.
3. **A stranded miner.** Its 1 MB of private transactions took 0.9 to 1.3 s to reach a relay while its rival's stripes filled the servers' uplinks. The cause was not traced.
4. **Pool delay.** Servers have a head at 0.55 to 0.65 s, and their gaps 0.2 s later. A stranded pool, and a hidden address, needs a server that has the block, so it takes 0.85 to 1.1 s.
   With half of the mining power stranded and the rest at 0.3 to 0.4 s, 500 ms needs servers at 0.55. The order of pools does not matter to that. Servers could ask for their gaps
   0.2 s sooner if the sketch came first, but from the relays that is half as many bytes again.
5. **Bytes.** A home is sent 10 to 18% more than its head, a server 45% and a wide leaf 15%. A head is 15 to 30% more than the private transactions, and the first forecasts are 250 KB a block.
   Each of these buys time, and no one of them is a tenth of the whole.
6. **`world-herd`.** Its last clients are 130 to 200 ms from all parents. Their last lane begins 0.3 s after the first, and a higher rate reaches its parent too late. A parent that
   sent a late stripe faster of its own accord would save up to 150 ms.
7. **The table of requests.** At full size relays still answer `busy` about five times for each client in a run. When, and to which requests, was not traced.
