# Pull as the repair

## The problem

A download had eight rules and judged a supplier by nine kinds of mark. Much of that made pulling do a push's job: owners, requests that were held
until their bytes came, and the blame for segments that several had written. A cut-off client also paid a round trip for each loss, since only relays
were asked for repair data and spares.

## Repair data and spares from neighbours

An eighth of the size, in virtual time, one seed each. Times are in ms.

| | Before | After |
|---|---|---|
| `world-herd`, last client of each block | 1365, 1513, 1536, 1411, 1602 | 1393, 1287, 1318, 1323, 1387 |
| The attack without its flood, seed 5101: p99 and last | 813, 1496 | 702, 1334 |
| Its time in repair, p99 | 187 | 129 |

That includes [deadline-35](bugs/deadline-35-lost-repair-waits-a-second.md). In the attack the slowest way up also fell by 119 ms, by chance, so only the last row is the
change's own. Those runs asked relays too for repair data when a few transactions were lacking. `Crowds.PortsStayUsefulAfterAHijack` then fell below 90%, so only
neighbours are asked for it.

## The design

A supplier is `unknown`, `holds` or `lied` for a block, and has one `Backoff` for all blocks. `Feeds` turns those into a cost. A server serves only whole blocks, so
the send queues lost their held requests. After a failed check the whole download has one supplier at a time. That is what is left of the old rule 5: with
no such rule, each of *n* liars could spoil one whole download with a datagram for each segment.

## What failed

- **A penalty that doubles with each failure and wears off.** It is the textbook backoff, and bounds the waste of one supplier. But seven near relays that
  each cost 65 ms a try were asked four times round before a far one, which took 4.5 s (`FarHolder.*`). What is needed is an order: once two requests have come to nothing,
  every failure counts the same 5 s, so those that have not failed go first and the rest take turns.
- **A window for the link alone.** A client with a wide line asked a neighbour with 0.5 Mbit/s for 900 KB at once. A neighbour now has at most a timeout's worth due, over all blocks.
- **A known liar as merely costly.** It claimed each block first, and was then the only choice. It starts as `lied`.

## Size

Lines that are neither blank, comment nor preprocessor line; named constants with a numeral; and the durations among those. "After" is with the first lanes.

| | 6f7cb8e | After |
|---|---|---|
| Fetching: `transfer/fetch` | 1,891; 68; 39 | 1,658; 54; 32 |
| Serving: `transfer/serve`, and a port's requests, watchers, news, stock, uplink, places and usage | 1,528; 53; 12 | 1,472; 53; 11 |
| Pushing: `transfer/push`, `lane_side`, a relay's subscribers and plans | 417; 15; 3 | 1,802; 40; 12 |
| All | 3,836; 136; 54 | 4,932; 147; 55 |
| A client's timers that send | 21 | 21 |

**The aim of less code with the lanes counted is missed** by 1,100 lines. Most of what fetching keeps is not about owners: the link's rate, the queues of overloaded relays,
and false descriptions. Lanes replace none of that where nobody serves.
