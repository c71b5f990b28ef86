# One order of service

Places remain, but haste, repeated promises and shares that lapse have since been replaced by [standing requests](standing-requests.md).

**Problem.** In 0.1.0 whoever was admitted first won for as long as a relay ran
([seniority.md](seniority.md) has that design). At a tenth of the size, a crowd of 2,000 (full-size
counts throughout) before 5,600 honest nodes made the first block take 19.5 s. Behind 15,000 it never
came, nor after a restart, nor behind a crowd that trickled in or renewed its tickets. A crowd draws its
share at each of eight relays, and what told it from honest clients was kept in memory.

## Two candidates

- **Places** (81dc1c8). The oldest tickets that the ports can serve are senior, and later cohorts go by
  the count of older tickets. Whatever a client takes beyond its share, summed over the mesh, moves it back.
- **A weighted fair queue over admission cohorts** (8021870), with no sum over the mesh. A cohort spans a
  quarter to a half of its age, and weighs the square of that age. No other weights were tried.

A tenth of the size, seven runs at once on 32 otherwise idle cores, three seeds; each block's worst
time-to-all in seconds. "Never" is the end of the run. Places is 2da7f73, before the repairs below.

| Scenario | Fair queue | Places |
|---|---|---|
| `calm`, worst block | 3.9 (3.1 in two seeds) | 3.2 |
| `crowd-first` | 8.9, 6.7, 3.8 | 4.2, 4.4, 3.6 |
| `crowd-first-large` | never, never, never | 9.1, 4.7, 3.4 |
| `ambush-after-restart` | 7.4, 9.9, never, never | 6.0, 6.2, 6.6, 3.6 |
| `crowd-renewing` | never, never, never | 10.0, 3.6, 3.3 |
| `crowd-modest` | 5.1, 4.7, 4.7 | 5.3, 5.2, 4.6 |
| `ambush-modest` | 5.9, never, never | 4.8, 5.5, 5.7 |

A fair queue has to give a later cohort a real part of the port, or late honest nodes starve. Nodes with
one relay need nearly all of that relay, so any such part makes them late. Places were kept.

Reasoned out, and not built:

- **Least taken first, then oldest.** 15,000 newcomers and 14,350 elders who take one block each need
  4.7 s of the ports, so the elders miss 5 s. Within a share, age has to come first.
- **Least taken at each relay, with no sum.** A node with one relay takes 1.5 MB there, and would wait
  until all 15,000 had as much: 18 s.
- **Shares that can be saved,** as in 0.1.0 (three blocks). A crowd in wait saves them too. The price is that an
  elder who needs two blocks at once waits behind newcomers, until later blocks pay its debt.

## What was wrong with the first version

Full size showed what a tenth did not. Runs marked * were on a busy machine. "Model" is eight real schedulers
with modelled clients and a delayed mesh, on a simulated clock; it was not kept.

| Fault | How it showed | Change | Then |
|---|---|---|---|
| Seniors were equal, and anyone can claim haste. 5,450 of a crowd were senior, and took their whole share from one relay. | `crowd-on-one` 12.8 s; `ambush-after-restart` 16.1 s, both for nodes with one relay | Seniors' hasty requests go oldest first, but for an eighth of the port. Seniors are 2.5 s of the ports, not 3. | With the next row, at a tenth*: 3.5 s and 3.7 s |
| Elders saw no queue at a busy relay, and stayed. | Reasoned | They are told of the whole hasty queue. | Not measured alone |
| Requests that would go back at their turn made waits look seconds long. | `crowd-first-large` 19.7 s | Each is looked at again after 150 ms. | With the first row*: 8.6 s |
| A request went back only once, on the first relay's report. | Model, first block of `crowd-first-large`: 6.8 s if the crowd strikes within 1.5 s, 7.9 s within 4 s | It goes back as often as its debt grows. | Model: 3.6 s and 5.2 s |
| The gate's first queues were kept below 100,000 datagrams a second, counted as read. The reader saturated at 42,000. | `crowd-on-one` 12.0 s*, with half of the crowd's datagrams lost at the socket | 30,000, over about a second | See below |
| Honest juniors shared a reader with the crowd. | `crowd-first-large` 19.9 s*, with 104,000 timeouts | Tickets two blocks over go to the gate's lowest queues. | See below |

The model showed none of the last two, and was wrong about `crowd-on-one` (3.0 s) for that reason. A
request was at first ranked without its own bytes, which gave a crowd 255 KB more at each relay.

What remains by design: a crowd that strikes member by member holds the port until each has asked once,
however fast the mesh reports, since the request at the head of a lane is always the one not yet reported.

## The second version

At a tenth of the size 23383cd held every promise: `crowd-first` 3.5 s at worst, `crowd-first-large` 4.5,
`crowd-renewing` 4.9 and `ambush-after-restart` 3.4. These runs were on 32 busy cores:

| Scenario | Size | Build | Load | Swarm's lag | Each block, s |
|---|---|---|---|---|---|
| `crowd-on-one` | full | d056b47 | 76 | 1.1 s | 4.3, 4.3, 3.9 |
| `crowd-first` | full | 23383cd | 171 | 1.1 s | 5.4, 4.4, 4.9 |
| `crowd-first-large` | full | 23383cd | 130 | 0.8 s | 16.4, 6.4, 4.8 |
| `ambush-after-restart` | full | 23383cd | 134 | 1.0 s | never, for some nodes with one relay |
| 15,000 that trickled in (10 a second at that size) | a tenth | 23383cd | 119 | 1.4 s | 8.0, 6.8, 6.9 |

In `ambush-after-restart` the crowd got only 22 GB and the ports were about half idle, so the cores were the limit; that does
not show that an idle machine holds. Once a block is late the next one makes it worse: the youngest wait behind
their elders again, and now need more than one share. The gate's queue for those over a share never reached its
budget in these runs, so the last change has no measured gain. On idle cores the first version held
`crowd-first` at full size (4.6, 3.1, 3.2 s).

## At full size on idle cores

One run each of 8fec1a3. The lab's core time includes the clients and the crowd.

| Scenario | Seed | Each block, s | Last class | Swarm's lag | Core-seconds: fast, slow, lab | Crowd, honest GB |
|---|---|---|---|---|---|---|
| `crowd-first` | 103 | 3.57, 3.25 | Hosted | 0.48 s | 151, 55, 270 | 63, 45 |
| `crowd-first-large` | 104 | 6.58, 3.81, 5.01 | Home, who joined last | 0.61 s | 646, 232, 860 | 294, 70 |
| `ambush` | 102 | 4.39, 5.03, 4.49 | One relay 5.03, hosted 4.94 | 0.58 s | 219, 60, 243 | 41, 69 |
| `ambush-after-restart` | 101 | 8.67, 4.46, 4.02, 3.95 | One relay 8.67, home 5.97 | 0.47 s | 318, 96, 409 | 73, 91 |

The 16.4 s and the "never" above were mostly the busy machine. Two causes remain.

**The cores.** In `ambush` the ports carried 110 GB, about two thirds of what they could during the blocks, while the machine
averaged 21 busy cores over the whole run, set-up included. 0.1.0 held it, and quieted such a crowd during a block. Now a
relay answers about 550,000 polls and sends 640,000 statuses in `ambush-after-restart`, most of them to the crowd.
The 2,150 of the crowd that count as seniors also go before honest requests without haste. These were not measured apart.
A pause for juniors while seniors are busy was reasoned out and not built: with cores of its own a relay gains nothing
by it, and a senior crowd could use it to double the wait of honest juniors.

**A late node counted as greedy.** Its share lapsed when the next block came, so two blocks put it up to 12 places
back, behind the whole crowd. On a busy machine half of the nodes with one relay had the first block by 7.1 s, and
the last quarter after 20.8 s. A block that is 5 to 15 s old and has a successor now has a share of its own, summed over the mesh.

- A longer life for every share is one constant, but any crowd in wait could then spend the savings on the tip.
- The accounts of old blocks are three blocks at each relay, which is 24 for a crowd.
- The new share is one place back, so a senior crowd cannot use it against other seniors. An earlier crowd can
  take one more share before later clients, but only where blocks come under 15 s apart.

Its gain is shown only by a test in simulated time. On the busy machine three runs of `ambush-after-restart` at full size
were void, with the swarm 5.1 to 6.4 s late, and so was one with the change taken out (5.3 s). At a tenth of the size, at a load
of 94, the blocks took 5.2, 4.7, 5.0 and 6.0 s; two more such runs were void.

## What a trace of the port showed

Guesses from totals had run out, so each relay printed, twice a second, the port time that it gave each rank (the crowd
apart) and the time for which its serving threads waited for the lock. All runs are at full size; "idle" ones had a
machine to themselves, and traced ones a shared machine that was quiet at the time.

**A crowd went round the mesh.** The first block of `crowd-first-large` took 9.9 s (idle) and 9.2 s (traced). The 7,750
senior members have a share of 1.6 s of the ports, and took 4.3 s at the seniors' place. Each asked eight relays for
765 KB at once, which each relay saw as within the share and served before any report came. The section above calls that
a limit by design, which was wrong.

| Option | Result |
|---|---|
| Count each request as many times as there are relays | Reasoned out: it puts every honest node back near the end of its block. |
| Refuse what exceeds one request in the mesh's delay | Reasoned out: it costs honest nodes a round trip, and leaves the crowd uncharged. |
| Hold it behind the others for that delay | `crowd-first-large` 5.6 s (traced); `crowd-renewing` 8.1 s before, 5.6 s after (idle) |

Holding first made the ambushes worse (8bc65a6): 137,000 timeouts in `ambush-after-restart` against 26,000, and two late
blocks in four. A client times its later requests by the wait that came with an earlier one's data, and that left the hold out.
In a modest ambush at a tenth of the size there were 510 timeouts with no hold, 1,236 with it, and 454 with the hold in the told
wait. A status at every move did not help (1,820, on a busier machine).

That was not enough at full size, nor was holding a request only once its turn had come (c94bed7). `ambush` with two blocks, one
run each, on a quiet machine:

| Variant | Each block, s | Timeouts |
|---|---|---|
| Everyone is held | 5.6, 5.6 | 58,000 |
| The same, and clients never shorten a promised time | 8.9, 6.9 | 89,000 |
| That, and clients keep four trains in flight and guess queues as 0.1.0 did | 5.1, 4.4 | 4,900 |
| Nobody is held | 4.3, 4.0 | 18,000 |

So the hold now needs a reason: it applies only to tickets no older than one that was lately a block over its share. A crowd in
ambush is younger than all its victims, who are then never held. A crowd with one old ticket can still have everyone held, and
so cause the first row; that case was not run.

**A late status made an honest node a debtor.** In `ambush-after-restart` 43 nodes with one relay had a block after 8.7 s,
though their relays were serving the crowd from 3.5 s on. A log of one relay's requests showed such nodes asking for the same
ranges up to three times, after promises that came late, and so falling up to eight places, behind the whole crowd. A wider
margin would have been the earlier crowd's too. A repeated request now replaces the waiting one. That was not measured apart.

**The lock.** Two serving threads together waited 150 to 280 ms for it in each half second, because a thread that sleeps on a
saturated host stays away for milliseconds. Spinning first, and a niceness of 2 in place of 10 for the reader of those over
their share, left 100 to 180 ms. Cutting a review from 128 requests to 16 was a mistake: missed promises rose from 7,000 to 59,000.
Four serving threads in place of two gave 3.06 to 3.18 s against 3.18 to 3.39 s in `calm`, but doubled the duplicates in an ambush.

**Forecasts looked like greed.** Found by reading: a forecast's place was over every threshold, so each request for one sent
its honest asker to the gate's lowest queue for 5 s.

### The result, at 5a824db

`docs/flood.md` has the times. The three `crowd-first` runs shared the machine with the quiet minutes of `crowd-trickling`.

| Scenario | Seeds | Timeouts | Core-seconds withheld by the host |
|---|---|---|---|
| `ambush-after-restart` | 30688 (held); 23321 and 32504 (3 and 6 late) | 48,000; 100,000 and 112,000 | 14; 54 and 23 |
| `crowd-first` | 29877, 4498, 8386 | 10,000 to 36,000 | 1 to 3 |
| `crowd-first-large`, `crowd-renewing`, `crowd-trickling` | 11445, 29498, 11855 | 46,000, 50,000, 31,000 | 10, 1, 22 |
| `ambush`, `crowd-on-one`, `everywhere` | 28627, 12798, 24592 | 35,000, 14,000, 48,000 | 0 to 1 |

The late nodes of `ambush-after-restart` were not traced. The likely chain is the old one: timeouts, bytes asked twice in other
ranges or of other relays, a debt, and a place behind the crowd. Timeouts were 26,000 at db67d2c, before clients kept more in flight
to far relays, and the third row above points there too. `ambush-modest` missed in every run (9.5 s at db67d2c, 10.8 s at 8bc65a6)
and was not run again. On separate machines with 1.5 Gbit/s ports four in five honest requests were juniors', and under overload some
of those clients never had a block; that is not mended.

The fast path held 129.7 MB with 105 clients and 130.1 MB with 14,350 and a crowd, on one machine with two serving threads. It used to
grow by 256 KB in some runs, probably as the list of tickets in use was first touched; the tables are now touched at the start.

## With standing requests: the nodes that have one relay

The first full-size runs on [standing requests](standing-requests.md) broke P7 for hundreds of nodes, nearly all of those that
reach only relay 0. Each relay printed its lanes four times a second, and the clients counted late data by how its request had ended.
Each figure is one run on a machine that was building other things at idle priority, so only large differences mean anything.

| What the trace showed | Change | `ambush-after-restart`, each block, s | Late | Sent twice, GB |
|---|---|---|---|---|
| | None (seed 2003) | 4.9, 14.8, 12.2, 7.2 | Reach 86% | 12.0 |
| Relay 0 held 0.7 to 1.2 s of honest requests, so the youngest waited. Their elders were told of 0.3 s, as everywhere, and stayed. A late node then stood among the newcomers. | Seniors share a place for 1.5 s, and their missed blocks go before juniors | 4.3, 4.4, 10.4, 5.6 | Reach 91% | 7.6 |
| Those nodes still had a quarter of the block when the other relays were done: they had one or two requests in flight, like everyone. | Four in flight with no choice of relay; a request that stands for nobody is withdrawn; the lab's heap has huge pages | 4.2, 4.9, 4.9, 5.6 | 11 | 6.8 |
| | The same (seed 2103 from here) | 4.3, 4.9, 10.1, 6.0 | 599 | 13.8 |
| 446,000 of 456,000 timeouts came before any word of the request. Nearly all late data was for requests that had been given up or moved. | In a herd, 0.3 s more for the first word | 4.7, 4.8, 4.7, 5.6 | 90 | 2.9 |
| A crowd's senior members got their turns between those nodes' rounds (`crowd-on-one`: 147 late, then 7). | With no choice, the whole block is asked for at once | 5.0, 5.0, 4.9, 5.1 | 20 | 1.7 |
| Relay 0 still gave half of its port to nodes that had a choice, and ended 1.1 s after the others. | Elders who pass other seniors are told of 1.5 s, and a client believes the last other relay's queue | 4.8, 4.2, 10.4, 5.3 | 1,173 | |
| | The same on idle cores (seed 2203) | 4.6, 9.1, 4.2, 5.5 | 409 | 4.3 |

**The last change is not shown to help this scenario.** In four of its eight blocks relay 0 ended within 0.45 s of the others, which no
block did before. In two it ended far too late, and I have no trace of those. In `crowd-on-one` it cut that gap from 1.0 s in every block
to 0.2, 0.4 and 0.9 s.

`tessera-sim --crowd herd --captive 0.1 --block-time 2.3 --block-bytes 1500000 --blocks 2` shows the first fault with no crowd at all. Two seeds:

| Rule | Time-to-all, s |
|---|---|
| Seniors share a place for 0.5 s | 4.51, 4.53 |
| The same, and data tells of the whole seniors' queue (dropped) | 4.50, 4.25 |
| For 1 s; 1.5 s; 3 s | 3.87, 3.81; 3.74, 3.73; 3.78, 3.78 |
| 1.5 s, and with no choice three requests in flight; four; all | 3.44, 3.56; 3.61, 3.40; 3.47, 3.47 |
| That with `--captive 0.12`; elders told of 1.5 s; the other relay's queue believed; both | 3.66, 3.92; 3.53, 3.66; 3.60, 3.75; 3.66, 3.61 |

What is left:

- The longer shared queue has a price. A crowd's senior members that all go for one relay look just like its honest nodes, and whenever the queue fits in 1.5 s they are served by arrival.
- In `crowd-on-one` up to four nodes are still late, one of them by 5 s or more. I guess that two replies sent twice put them a place back, behind a crowd that never leaves the seniors' place. I did not trace one.
- With 15,000 in the crowd all 32 cores are busy, and the serving threads fill only 50 to 90% of their ports.

## The three weakened tests

A review found three tests weaker than those of 0.1.0. All have their old limits again.

| Test | Was | Mend |
|---|---|---|
| The starved client | Served after 13.9 s; the limit is 10 s | Shares can no longer be saved, so the same client owes twice as much. Debts drain twice as fast. |
| `ACrowdOfNewcomers...` | Its second fetch had become one of a new block | It fetches the same block again as before, and then a new one too. |
| The busy port | 41 of 1,500 requests late, all of the youngest | A junior's request for an overtaken block may pass, with the eighth of the port that seniors' urgent requests have. |

For the busy port I also reasoned out serving by promised time, which is the fair queue that lost above, and promoting whatever has
waited 2.5 s, which no real client with a choice of relays ever does. The price of the one kept is that a crowd can take 0.6 s
and an eighth of the port from its elders, where blocks come under 5 s apart. A test holds it to that.

## Size

Both columns count the same way: seniority, scheduler, hush and generations then; seniority, scheduler and order now.

| | 0.1.0 | Now |
|---|---|---|
| Named constants | 43 | 22 |
| Those that are tuned values, and not labels of ranks or the clock's origin | 36 | 16 |
| Lines of code, without comments | 483 (455 without generations) | 479 |

Most of the cut came from one way into a lane for new and moved requests, ranks that are tuples, and one running mean for the
pace. Not counted in either column are numbers written in place, such as the quarter in a share, and the lanes and shares.
Outside these files the order has four more constants, for the seniors' parts, the deadline, the missed block and the reports, where
0.1.0 had six for pushes and old blocks. The hold and the repeats added about 50 lines. They also took the lanes from 119 lines to 138, so with those the code is slightly larger.

Tests of influxes, generations and the hush went with those. Their attacks (lying in wait, coming in drops,
swamping with polls) are tested against the new order.
