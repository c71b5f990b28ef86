# Clients with no UDP

## The problem

A model tester dropped a node's UDP, and got `stale (no_answer)` with no hint and no way on. That shuts out nodes on Tor and exchanges behind
proxies, and exchanges are whom a double spend is aimed at.

## The choice

Volunteers take the same datagrams in a TCP stream. The transport knows only which types are bulk. To the client each connection is one more named
neighbour, so blocks, proofs and receipts needed no new code.

| Option | Outcome |
|---|---|
| TCP at the relays | Not built. The fast path would hold state for each client. |
| A protocol of its own for streams | Not built. It would be a second copy of every rule between neighbours. |
| One connection for bulk and one for the rest | Not built. Pushed data could overtake its notice, and on Tor both share one circuit's queue. |
| Priority in the sender's queue, with `TCP_NOTSENT_LOWAT` | Kept, but it cannot reach what a proxy has buffered. |
| The same, with a window that the far end confirms | Chosen. Without it, a download of 2 MB at 1 Mbit/s and 600 ms made the client `stale` 4 to 8 times in each of three runs. Nearby at 4 Mbit/s the client's own pacing was enough. |

Two things above the transport had to know of it. A stream stands still for round trips and loses nothing, so its timeouts have 1.5 s of leeway.
Without that, whole blocks at 100 ms took a median of 693, 942 and 577 ms by the three ways below, in one run in which UDP was slower too: its gain is not proven.
And a secret that was issued by TCP is no good by UDP, or a proxy's user could have a volunteer flood the proxy.

## Times

`bench/tcp/run`: real processes and real time, on a machine that others loaded, with BBR as the kernel's default. Blocks have 1.5 MB, and 0.5% of the
packets are lost each way. The relays know none of the transactions, so a client with a mempool pulls: news, sketch and the missing 2% are 2.5 round trips.
`proxy` is microsocks beside the client. `tor` also passes a forwarder that holds the distance and hides loss; no real Tor was used.
Each cell is the median and the worst in ms after the relay's announcement, of 16 blocks at 100 ms and 8 at 600 ms, in one run.

| Round trip, mempool | Version | UDP | TCP | proxy | tor |
|---|---|---|---|---|---|
| 100 ms, 98% | first | 286, 451 | 293, 561 | 339, 659 | 315, 356 |
| | now | 263, 383 | 305, 515 | 351, 517 | 300, 337 |
| 600 ms, 98% | first | 1671, 2474 | 1996, 2752 | 3223, 4368 | 1601, 2097 |
| | now | 1510, 1514 | 2139, 2641 | 1823, 4414 | 1531, 1740 |
| 100 ms, none | first | 554, 639 | 987, 1576 | 1163, 1730 | 519, 622 |
| | now | 627, 757 | 655, 946 | 732, 942 | 271, 425 |
| 600 ms, none | first | 1654, 1719 | 5664, 7152 | 11128, 26317 | 3399, 3522 |
| | now | 1717, 1772 | 3650, 5111 | 4005, 7000 | 1565, 2905 |

Two changes lie between the versions, and each has cells that the other cannot touch.

- **The window stays open between blocks.** It first faded in idle time, so each block paid for a slow start of ours on top of the kernel's.
  By plain TCP with no mempool: 987 to 655 ms, and 5,664 to 3,650 ms.
- **Answers through a proxy are padded.** microsocks leaves Nagle's rule on, so each request waited until the last poll had been acknowledged.
  With a mempool at 600 ms the median fell from 3,223 to 1,823 ms, but in two more runs only to 2,118 and 2,470 ms. A capture showed that a download's later
  requests are paced, and so left unpadded. With those padded too it was 1,786 and 1,888 ms, at worst 2,659 ms, and no client lapsed. Without loss it went from 3,185 to 2,625 to 1,592 ms.
  Padding every write would cost 130 MB a day for the proofs alone. The first guess was that our own confirmations kept the rule engaged; sending fewer changed nothing.

## Limits

At 600 ms a client's last proof runs out about 3.1 s after a block. With no mempool, on a line that also loses packets, it says `stale` until the
block is in.

Behind an onion service all clients come from one address, and so share one network's places and budget.
