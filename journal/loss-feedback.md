# Pacing a port by loss

## The problem

A relay sent at its `uplink_mbit` whatever arrived. A port that counts packets, or is slower than
believed, then dropped half of the data, and the polls and heartbeats with it.

## The signal

A client asks the same supplier again for what a reply lacked, and says so in that request. A report
therefore costs as much of the client's share as it weighs, and silence throttles nobody. At first
the rest was asked of whichever relay was best, and most reports reached the wrong one.

On a port that smooths the relay's output, small packets die first, and the reports with them: in the
simulator a relay sent 110% of capacity for 2 s and heard of no loss. Two more signals were tried.

| Signal | `smoothed` at 0.7 in the simulator |
|---|---|
| Peers count the heartbeats that they miss, and say so in their own | It came after the overflow, and drove the rate to the floor of a half. Reach 53 to 75%. |
| The share of peers whose heartbeat is overdue now (kept) | The first cut comes within 0.4 s, and the rate stays between 0.63 and 0.83. Reach 68%. |

The second gives no better reach in that one seed. It was kept because it needs no field on the wire
and does not overshoot. Its cost is that two peers which fall silent during a herd cut the rate by up
to 5% a period, for at most 2 s.

## The controller

| Tried | Result on `packets` at 0.7, simulator |
|---|---|
| Cut to what was delivered, each period | Reports are two or three periods late, so it overshot. Reach 77 to 85%. |
| A moving estimate of capacity | The same, and it undid cuts that had helped |
| Move a fifth of the way to 2% loss, with cubic growth | Reach 90 to 95%. On `smoothed` it swung between 0.5 and 1.0 every 6 s. |
| The same, with cuts of at most 5% a period, growth five times slower beyond the last knee, and fewer polls and no forecasts while strained (kept) | Reach 99 to 100% |

I expected the caution beyond the knee to matter. At a load of 1.1, dividing the growth by 30, 300 or
3,000 gave 64 to 66% on `packets` and 51 to 56% on `smoothed`. Jumping back up by 8% after an episode
cost `smoothed` two to four points each time, and was dropped. Much of the last row's gain is from the
small packets: polls fell from 25,600 to 15,700 in that run, and forecast messages from 5,000 to 50.

## Liars and poor paths

Askers alone cannot take a port under half of its ceiling, and only while it is busy. Deeper cuts
need [loss at most peers](#a-port-far-slower-than-believed). A halving that does not lower the loss is undone, and that loss then counts
as the paths' own. The model test found that the comparison used a lagging average, so that a port at
a tenth of its ceiling undid a cut that had helped; and that at 30% path loss the estimate crept
down. Both are mended.

## What is left

On `smoothed` ports about 78% of the packets are data. The rest are polls, requests and their
answers. Goodput counts only finished blocks, which takes off ten points or more under overload.

## A port far slower than believed

Reports alone did not find a port that carries a tenth of its `uplink_mbit`. In `scenarios/load/slow-entry.toml`
the mesh took 4 to 10 s, and on separate machines 3.7 to 7.8 s, where 0.2.0 took 25 s. The simulator
shows only 1.5 to 2.5 s, so it misled me. A trace of the real relay gave four causes.

| Cause | Tried | Result |
|---|---|---|
| The port loses about 80%, and reports say 5 to 20%: a reply that is lost whole is never reported, and a client that leaves forgets its report | A repeat reports its whole request, and reports are kept | Reports of 50 to 60%; mesh 3.4 to 12 s |
| The relay sends a fifth of what it believes it can, so the port does not count as busy | Halve the rate at once when peers witness heavy loss | It reached 0.24, and then the next cause undid it |
| Reports lag by a timeout, so the loss seems not to fall, and is taken for the paths' own | | |
| Peers slow their own requests under loss, so two seldom report within 0.4 s. A queue that counts bytes lets heartbeats through. | Also count missing echoes of our heartbeats | It rarely fired |

None of these was kept. A trial must be judged by what was sent, and only after the reports have
caught up; and it must still be undone under a flood, which I had not checked. Meanwhile each client
asked the relays that lacked the block about 30 times a second, since every denial gives its token back.

All four causes come from asking receivers what they miss. Peers now count the bytes that arrive, and
say so when asked, so a reply that was lost whole counts too. The figures are of that scenario on real processes.

| Step | Mesh, s | Result |
|---|---|---|
| Before | 4 to 11 | Reach 0.13%; 149 sends a client |
| Tallies; the port is cut to what a majority of the peers received | 0.86 | Reach 98.4%. Transaction gossip went unpaced and kept the loss up, so the rate fell to 1/64. |
| Gossip is charged to the port | 0.61 | Every promise held. But the simulator's `packets` crowd at 0.7 fell to 60% goodput and 75% reach, since its ports weigh gossip by the crowd's scale. |
| Gossip has its own pacer, at half of the port's rate (kept) | 1.25, 0.62 | Every promise held on two seeds; time-to-all 2.5 and 2.0 s |

A tally for every 16 datagrams cost that crowd 4 points of goodput and 9 of reach, since heartbeats
alone then called for one. Counting bytes gave both back. The peers' reports as witnesses, and the
archive's copy of that rule, are deleted.

A review found two faults. The majority was taken of the peers still heard, so three bad paths of seven could cut the
port once two of them fell silent. And a loss on most paths that began under load cut it again and again, to 1/64. Both are mended.
