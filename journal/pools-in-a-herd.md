# How a pool gets a block of which everyone lacks much

**The problem.** In a tenth of `whole-network` the pool delay was 1.8 s, against a target of 0.5. Traces of all pools showed two groups, even before the hijack.
Half had the block after 0.5 to 0.9 s, and half after 1.5 to 3.

A pool held eight lanes at its relay. That relay's table was full, and a full table takes a lane from whoever has most, so servers displaced the pools again at every review.
A pool was left with one to five stripes from the relay, and waited a second or more for servers to bring the rest.

Figures are of virtual time, one run each, in ms. The scenario is a tenth of `whole-network` with seed 71, three blocks, one hijack, and no flood or poison.

| Design | Pools with a relay: median of each block | The top five, in the two blocks before the hijack | Pool delay | All clients: medians | An eighth of `world-herd`: pool delay; time-to-all |
|---|---|---|---|---|---|
| Lanes that can be displaced (on earlier code) | 1,306, 1,275, 1,227 | 1,240 to 1,905 | | | |
| Lanes that cannot, with the quickest line first (af0a251d) | 567, 449, 727 | 424 to 866 | 738 | 1,594, 1,640, 1,852 | 354; 1,031 |
| One push, and no lanes at the relay (on that earlier code) | 799, 494, 739 | 354 to 868 | | | |
| **The same, with room for requests** | 515, 402, 578 | 175 to 409 | **524** | 1,590, 1,566, 1,750 | **291**; 1,026 |

## The chosen design

- A pool asks its nearest relay for as much as its line carries in 60 ms, also over a one-way path. In a herd its second relay sends only a notice.
- The faster line goes first. Nothing else tells a relay which pools are large before they have mined for days.
- Pushes to pools leave 15% of the port while any request waits. Without that a top pool had its push after 373 ms, and its last 34 KB after 861.
- A pool that has a relay never waits for a neighbour's lane. It keeps those lanes for the day that it has none.

The push is smaller than eight stripes, and a pool can ask for its gaps while it arrives. It also took the pools' special cases out of the lanes.

## What is left

- In the block of the hijack, three of the top five had only a hidden address, which is a node with no mempool and must behave like one. They took 1.2 to 1.9 s, as did
  the pools with only neighbours. Those get a block when servers do. So with half of the mining power cut off for most blocks, the whole scenario will stay over 0.5 s.
- A pool that another relay tells first may ask for what its push is about to bring. That was not measured.
