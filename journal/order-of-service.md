# One order of service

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

Full size showed what a tenth did not. Runs marked * shared the machine. "Model" is eight real schedulers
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

## The last version

At a tenth of the size 23383cd held every promise: `crowd-first` 3.5 s at worst, `crowd-first-large` 4.5,
`crowd-renewing` 4.9 and `ambush-after-restart` 3.4. These runs shared 32 cores with other work:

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

The 16.4 s and the "never" above were mostly the shared machine. Two causes remain.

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

## Size

| | 0.1.0 | Now |
|---|---|---|
| Named constants in seniority, scheduler, hush and generations; now seniority, scheduler and order | 43 | 33 |
| Those of them that tune who goes first (not the clock, labels of ranks, or the estimate of waits) | 26 | 16 |
| Further ones of the order, for pushes and old blocks; now for the cohorts, the deadline and the reports | 6 | 4 |
| Lines of code in those files, without comments | 483 | 482 |

The aim of under half the constants and less code is missed. The sum over the mesh adds about 50 lines, and
the repairs above put back what the first version had saved.

## Tests that changed

Tests of influxes, generations and the hush went with them. Their attacks (lying in wait, coming in drops,
swamping with polls) are tested against the new order. The starved client now works its debt off by new
blocks, not by time alone, and the test of a busy port has ports for all its clients: beyond that
count the youngest do wait behind each next block, which 0.1.0 avoided for clients that came slowly.

An independent review ran both with the workloads of 0.1.0, and kept those as further tests.

| Test | With the old workload | Verdict |
|---|---|---|
| The starved client | Served after 13.9 s with no new block. The limit was 10 s. | Weaker, since three blocks can no longer be saved. The added test allows 15 s. |
| The busy port | 41 of 1,500 requests are late or refused, all of the youngest 40 clients. None was. | Weaker by design: honest nodes that came slowly look like a crowd that trickled in. |
| `ACrowdOfNewcomersDelaysNoEarlierClientEvenAfterARestart` | Not run | Its second fetch is now of a new block, for the first row's reason. |
