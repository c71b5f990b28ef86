# Counting who has signed a block

Model testers made `safe_height` call a block safe in 21 ways in which it was not, and hold for nothing in five. The rule of [0.6.0](dark-mining.md) asked whether little of the known power
had been silent lately. A pool that is heard need not be on the block, and power that a relay forgot counted as present. So pools sign the block that they mine on, and all else counts against.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Message types | The same numbers, with other contents | New ones. A relay of 0.6.0 drops a poll with a rider that it does not know, and a volunteer of 0.6.0 would not carry a new sign blindly. |
| How a claim travels | The pool's offers keep the block's place at each relay. The signed claim follows to two relays once one has the block, and they pass it on. | Ahead of the block to every relay: it overran a 1 Mbit/s uplink in `ThinUplinkOverIpv6`, and showed a neighbour the hash. Only the offer: it names no site, and no peer can check it. |
| When a claim is late | Once the relay has heard of the block from anyone else | Once it has announced it: a pool near a quick relay could then claim unlisted miners' blocks at a slow one. |
| What an emptied relay believes | A signed claim of one peer, or any other of two | Medians of tables: a liar beside it then held all deposits for a day. |
| What is dark | A site that has not been heard on the tip for 20 s. It only names the hold. | Only once a block waits: an alert would come up to minutes later. |
| A site that returns | It counts after 12 s, so that its branch shows first | At once. That is true by the rule, and drops 0.6.0's "and for 10 s more". |
| A roster of two relays | Both must vouch | One while the other is out of reach: a hijacker with one key then releases any block. With one of two down nothing is `saved` either. |
| Regtest | With no stated share, unclaimed blocks count only above the first claimed one, and once there is a second | A setting that the trial's files carry: it could be copied into a real network, and older releases refuse a key that they do not know. The strict rule: no trial could fund a wallet. |
| The record | A file of its own, `miners`, written within seconds | In `overview`, which waits up to minutes, and whose layout would have changed. |

## Costs

- A pool sends two more datagrams for each block that it mines, and each is passed to every peer. Its sign has 101 bytes for 77, and rides once a beat and not on every poll. A deaf pool sends no signs.
- A finding has 104 bytes for 117 while all are on the tip, and up to 157. The first version had 171 always, and took `Crowds.PortsStayUsefulAfterAHijack` from over 90% to 89.8%.
- A stopped bridge of a pool with over a fifth holds deposits after 20 s, where a clean stop was excused for ten minutes.
- `miners` has 114 bytes for each claimed block, so 330 KB at most, and is written with each block.

## What is left

- On one machine, 2 to 11% of a proxied pool's empty blocks were unclaimed: a relay heard of them from a peer first. They count against, so the error is on the careful side.
- A direct pool's claim is lost now and then on a crowded machine (one of 36 in one run), if both relays that get it had the block from the mesh first. Sending it also to the relay that took the upload should end that.
- An emptied relay needs two peers for claims that have no signature, which are those from before the upgrade. Beside a liar, and in a cut of over 16 hours, its window can then move past the cut.
- The simulator's network draws from one generator, so any added or resized datagram draws every story anew. Four builds of this change each failed one to six stories or crowds that have no slack,
  and never the same. One was mended ([deadline-4001](bugs/deadline-4001-sound-way-never-measured.md)). In `ThinUplinkBesideANeighbour` a neighbour that is served aside overruns the uplink with thousands of datagrams, and 0.6.0 takes 9.9 s of 10.
