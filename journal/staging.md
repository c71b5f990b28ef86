# Who stages the herd: the client or the relay

Asking for early service, and refusals after a short patience, have since been replaced by [standing requests](standing-requests.md).

## The problem

A new block makes 14,350 clients ask at once. With empty mempools that is 21.5 GB through eight 10 Gbit/s ports, or 2.15 s before headers. The order matters too: a 50 Mbit/s client needs 240 ms however idle the port is, so it must not start last.

## The two designs

**By the client.** Everyone is told at once, by two relays. A client that meets a queue keeps only 127 KB outstanding, and a slow or far one asks to be served early.

**By the relay** (commit `1cf6aef`). A node is told by its nearest relay alone. Its subscription says how much it usually lacks and how long that takes it. The relay tells the slowest first, each when the port should have room for it, and its polls hide the new tip until the wave is out. Clients then fetch with no window, and ask for no early service on account of their links.

The wave must run ahead of the port, or round trips and slow links leave the port idle. The lead was chosen on seed 11, by `herd-wan`'s worst block:

| Lead | `herd-wan` | `typical` | `typical`, median `hosted` client |
|---|---|---|---|
| 30 ms | 2,899 ms | 847 ms | 508 ms |
| **120 ms** | 2,853 ms | 1,201 ms | 411 ms |
| 250 ms | 2,979 ms | 1,190 ms | 318 ms |

## Measurements

Both were built on `bb34c63` and run as [the repair trials](repair.md#method) were. The named commit is the same change carried over to later code. Figures are for seeds 11, 12 and 13.

| | By the client | By the relay |
|---|---|---|
| `typical`, worst block, ms | 740, 852, 927 | 1,201, 774, 870 |
| median `hosted` client, ms | 315, 334, 324 | 411, 426, 415 |
| pool delay, ms | 127, 115, 125 | 102, 97, 103 |
| KB per client | 245, 247, 247 | 244, 243, 245 |
| `herd-wan`, worst block, ms | 3,328, 3,139, 3,153 | 2,853, 2,959, 3,167 |
| median `hosted` client, ms | 2,667, 2,619, 2,570 | 2,028, 2,013, 2,062 |
| pool delay, ms | 396, 382, 466 | 344, 314, 393 |
| KB per client | 1,646, 1,619, 1,623 | 1,594, 1,594, 1,595 |
| refusals, thousands | 230, 287, 297 | 0.3, 0.4, 1.0 |
| `herd-wan` with a tenth of the nodes bound to relay 0, worst block (seed 11) | 3,042 | 4,041 |

Pool delay is lower with waves, but so is the lab's own lag (p99 of 3–5 ms against 15–34 ms in `herd-wan`), and the pools share its cores. These runs cannot tell the two apart.

## The choice

Staging stays with the client, although the relay's is the better design for an even herd: its worst block is 7% sooner on average, and almost nothing is refused. Against that:

- On an ordinary day the median `hosted` client waits 90 ms longer, and the worst block is no better.
- A relay paces only its own subscribers, and its wave cannot hand them to an idle neighbour. Uneven demand cost a second.
- Two of five `typical` runs had a block of about 1,200 ms. That fits a client that lost its only notice and waited for a poll, but was not traced.
- Its polls answer "unchanged" when something has changed. Polls are the guarantee behind every promise, and the wave's length would depend on what clients claim to lack.

## How the client's staging got here

These are single runs at an eighth of the size: 1,795 clients, 1,250 Mbit/s ports, one 8-core machine.

- `typical`'s worst block fell from 703 to 609 ms when far and slow clients began to ask for early service, were pushed a round trip's worth, and asked for repair data with their last request. All three came in one change, so their shares are unknown.
- The first early flag was sticky, and judged by whichever relay was being asked. Clients that bounced to far relays all became early, and the slow class finished last: a median of 2.9 s instead of 1.9 s in `herd-wan`. Distance is now judged by the nearest relay.
