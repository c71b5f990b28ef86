# The last clients

Haste and spare requests have since been replaced by [standing requests](standing-requests.md), and doubled subscriptions by [one send budget](send-budget.md).

## The problem

`typical` missed its 700 ms by a tenth, `herd-wan` its 2,800 ms by 3%, and one run of `attack` in three took
3.9 s for no known reason. Averages said nothing, because the figure is one client in 14,350.

## Method

A throwaway patch made every download keep a line of its events (claims, requests, queue reports, ends of
replies) and print it if it took long. I read the two slowest of each block. A second probe read each
port's byte counter every 50 ms. Figures are single runs on a machine of which other programs kept a few cores busy.
"An eighth" is 1,795 clients with 1,250 Mbit/s ports, where the host's cores are no limit.

## The 3.9 s under attack

The trace showed one client. Its relay stalled once for 130 ms, and the five requests in flight all ran
out. That counted as five misses, so the relay seemed more dead than a hijacked one, which was asked next.
A request to a relay that seems dead was given eight times the slack, and the late data had just raised the
slack to 400 ms. For 3.3 s those ranges could be asked of no one else.

- Requests that were in flight together now count as one miss, and raise the slack once.
- A relay that seems dead is asked more rarely, and its requests no longer last longer.

The second change broke a test in which a round trip grows from 20 to 300 ms: the long deadline had been
the only way to hear a late refusal. A late status now counts as late data does.

## Who goes first

Blocks-only clients went first, because they need 253 ms whatever happens. The other nine in ten need 30 to
60 KB each and waited behind them, so a loss of theirs came last of all. At an eighth, on one seed:

| | Median client | Mean of the blocks' last | Worst block |
|---|---|---|---|
| Slow links first (`ecbf3ee`'s order) | 389 ms | 530 ms | 611 ms |
| Those who lack at most 160 KB first | 190 ms | 542 ms | 563 ms |

At full size the median went from 409 to 244 ms, and the mean of the last did not move (618 and 617 ms).
The small ones go first.

A node's second relay now tells it 250 ms late. When it was first, the client asked it for a sketch that
was about to be pushed, and that request then sat in a queue and held the window shut. I expected far fewer
duplicates too, and was wrong: those are mostly repair data and the pools' second push. The price is 250 ms
for a node whose first relay has just failed. Skipping the backup when the first relay is known to have
announced would save 14,000 sends a block, but a hijack or a lie would then cost a poll period. Not built.

## A whole-block herd

The ports ran at 99% from the time a relay held the block, so only the start and the end could be won.

**The start.** A pool pushed 118 KB and waited to be asked for the rest. With its uplink measured, it now
pushes the whole block. The first relay had it after 28, 29, 85 and 100 ms in place of 43, 51, 108 and 149.
Pacing that at 90% of the measured rate made one block slower than before (131 ms), since a fast link is
measured only to within a third; it is paced at 150%.

**The end.** Behind a queue everyone kept 127 KB outstanding, so far clients were the slowest and finished
last, and their last round trips left the ports idle. Far clients now keep more. The worst of four blocks went
from 2,827 to 2,765 ms, together with the change of pace above.

## Slow links

The window counted a reply as outstanding until its last datagram, and made up for that with two more
requests. At 1 Mbit/s that is 200 ms, in a queue of 100: the end of every reply was lost. It now counts what is
still to come, and requests shrink to four datagrams. At 3 Mbit/s, 150 to 300 ms and 1% loss, the worst of 180
deliveries fell from 5.24 s to 4.78 s.

## When the cores are short

On a second 32-core machine `typical` took 746 to 779 ms, against 587 to 616 on the first. Confining a run
to 18 cores gave the same picture, so I tuned there. A block costs about 8 core-seconds, and no function
has more than a tenth of that.

Separate runs of one build differed by 30 ms, which is as much as any idea gained. So a throwaway patch chose
the variant from each block's hash, and one run of 60 to 90 blocks compared them. Mean time-to-all, in ms,
each within about 10:

| Run | As before | Spare requests | Those, and slow far links first |
|---|---|---|---|
| 18 cores | 705 | | 681 |
| 18 cores | 704 | 702 | 683 |
| 18 cores, blocks 1.7 s apart | 800 | 809 | 804 |
| 32 cores | 614 | 598 | 577 |

Both were kept. In six of the fourteen slowest downloads that I read, a late request had been lost, and
that shows only when the link has run dry. The spare is the same datagram, so the gate drops it.

| Also tried, on 18 cores | Result |
|---|---|
| The swarm runs clients with busy links first | 709 to 695, and 704 to 700, in separate runs: within the noise, but the median client gained 10 to 50 ms. Kept. It changes the lab and not the product. |
| Every slow link first | 839 against 704: the nodes with mempools became the last |
| Slow links first while they have over 200 or 250 ms to go | 681 and 698, against 681 for the simpler rule |
| Repair data for slow links that are near | 731 against 728; on 32 cores, 606 against 618. Not kept. |
| Link-time optimisation | 659 against 656 |

Two more changes came from single traces, and neither has a measured gain:

- One client waited 340 ms for a lost datagram, because it trusted a promised wait after the queue had been
  served. The first data from a relay now shortens the deadlines of later requests to it. My first version
  shortened those of earlier ones too, which may be in a slower lane, and timeouts rose from 1,900 to 2,900.
- On separate machines, late downloads ended only with the next block. One that is 2.5 s old now asks with
  the top haste. At 14,350 clients, 20 deliveries were late against 30, in one run each.

## After a hijack

The worst block of `attack` was often the one 2 s after the hijack (1,310 ms on one seed). Its last clients had
one far relay left, and learned of the block by polling. They had polled that relay only every third
second, waited for each nearer one to fail in turn, and reviewed their subscriptions every 0.7 s. Now one
missed poll makes a node poll them all, and it subscribes at the nearest that answers. On 18 cores that
block went from 1,295 to 736 ms.

That one run misled me: the next four gave 933 to 1,468 ms. I guessed at a lost subscription, and doubled it,
which did not help. A trace of each late client's polls showed the cause. A repeat that happened to fall on the
regular time counted as a regular poll, and was put off for 2 s. That dead relay then looked sound, and took
the subscription back. With that mended, five runs gave 625 to 665 ms four times, and 927 once.

## One relay, and no notice

One block in a hundred of `sketches-calm` took 905 ms among others of 620. Its last client had a single relay,
and had begun to fetch over 600 ms late. The likely cause is the loss of both copies of its notice, which at 0.5%
befalls one of 200 such clients once in 200 blocks; it then waits for its next poll. The pushed data still
arrives, so that now provokes the poll. A third copy would do as well in the lab, whose losses are
independent, but not on a real line.

## What failed

- **Asking 42 ms ahead of the link**, to ride out a late wake-up. A relay that was held up then answered
  several requests at once, the link's queue overflowed, and the mean of the last clients rose from 633 to
  938 ms (676 on another seed).
- **A lower priority for the swarm's threads**, so that validation goes first. It seemed to gain 100 ms in
  `herd-wan`, but the machine's load differed between the two runs. In `typical` it cost 60 ms, unless serving was lowered
  too, and then it changed nothing.
- **Huge pages for the heap**: 661 ms against 660.

## Not built

Compressing whole blocks is the only way left to shorten the ports' 2.3 s. By arithmetic, a codec for the
ledger's one kind of transaction would save about a sixth. It needs a third way to address a block, with
digests and repair data of its own, for the rare case in which no one has the transactions.
