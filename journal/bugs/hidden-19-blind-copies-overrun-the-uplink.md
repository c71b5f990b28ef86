# hidden-19: a pool's blind copies overran its uplink, and held up the hidden address

**Found by** `world-attack` at full size, with `real-graph+hidden+no-renting` and seed 5101.

**How it showed.** A block left the hidden address after 1.0 s, and then needed 0.3 to 1.3 s to a relay in virtual time. In real time it was the worst block of every run.

**Cause.** The pool had measured 255 Mbit/s on a line of 200, since a probe's train takes only 3 ms there. Its blind copies went on at that rate, and nothing tells them of a loss.
After half a second the line's queue was full. Each later copy lost a sixth, which is more than its repair data restores. The lab's hidden address shares that line, and needed
four tries for 13 datagrams of the sketch, behind a queue of 100 ms.

**Fix.** Copies have the measured rate only for as long as they can still spare the address. After that they keep to what the uplink carries even if the probe was 4 ms off.

**Wrong guesses.** That the hidden node was slow for having left its one-way path, or that its neighbours lacked the parent.

**Cost.** From its ninth copy on, a pool that hears nothing sends no faster than 160 Mbit/s.

**Test.** `Carrying.AfterItsSprint…`.
