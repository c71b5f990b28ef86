# Who waits when the port is full

This is the design of 0.1.0. [order-of-service.md](order-of-service.md) has what replaced it, and why.

**Problem.** 15,000 newcomers with real addresses, who ask without end, must not make an earlier
client miss 5 s. Shares cannot see them: on a 10 Gbit/s port each gets 83 KB/s, which is less than
an honest client takes when blocks come every 5 s. Only the age of a ticket tells them apart.

All runs are `scenarios/flood/crowd.toml`, on a busy 32-core machine. Without the
crowd a block takes 3.0 to 3.6 s there.

## Options that were reasoned out, and not built

- **Seniors are the oldest tickets, as many as the ports can serve in 2.5 s.** That is 16,667 with
  eight ports, so 2,300 of the crowd would be senior. They can ask every relay for the whole block,
  which adds 2.8 s. With fewer honest clients it is worse, and with more than the count, honest
  clients share the junior lane with the crowd.
- **Everyone strictly by age.** Safe, but a 3 Mbit/s client needs 4 s by itself and cannot wait its
  turn. It became the fallback.

## What was built

Seniors are equal, juniors go strictly by age, and the boundary moves only when the port is calm.
The point of the mixture is that a boundary set too early is harmless: honest juniors are still
older than the crowd. It needs no count of clients and no sketch.

| Version | Worst block | What it showed |
|---|---|---|
| Senior after 1 s of calm | over 22 s | The ports averaged about 60%, and 80% of honest requests timed out. |
| Promises kept in an ordered set (558d780) | over 22 s | The port was full and timeouts fell from 3.7 to 0.9 million, but the crowd was served as senior. |
| An influx stays junior for 60 s (fd5d916) | 5.08 s | The last two blocks had the pattern of the fallback: clients with one relay lost their early place. |
| Fallback only after 5 s without a break (103d56e) | under 5 s; see `docs/flood.md` | Every promise held. |

The client changed between these runs too, so the steps are not exact.

**Wrong guesses.**

- The first version found overdue promises by walking every lane each 5 ms, under the lock. That
  was sized for a few thousand requests. A crowd that states a long patience can keep 24,000 waiting.
- It assumed that a crowd shows its greed within a second of admission. The lab's crowd takes
  seconds to get in, and began to ask only after the calm between two blocks had promoted it. A
  minute's probation for everyone would put slow joiners last for no reason, so it applies only after
  an influx. A relay's first clients are an influx too, so those before its first block are exempt.
- The fallback first fired at 3.5 s, and remembered part of the last herd. An honest herd of 3.6 s
  then set it off, and the order of age made the next blocks slower.
- A client over its share paid for refused requests too, so that a greedy one would stay over it.
  In an overloaded run honest clients that had fallen three blocks behind went over their share, and
  under that rule could never have come back. Such requests are now paid for when served.

## A crowd that lies in wait

A crowd that waited until it was senior had the port for 5 s before the fallback took over.

Reasoned out, and not built:

- **An earlier fallback, or always by age.** Clients with one relay then lose their early place, and
  older clients who could go elsewhere see no reason to. The 5.08 s above is that pattern.
- **Move the boundary by demand.** An honest herd needs about 3 s of the port, so a crowd that asks
  no faster than the port sends could always take that much first.

Only the time of admission tells the two apart, and honest clients must stay equal among themselves.
So each influx starts a generation. Runs below had a 32-core machine to themselves, except the pair
marked *, which had two relays and 1,500 nodes on a shared one.

| Version | Case | Worst block | What it showed |
|---|---|---|---|
| Generations | `ambush` | 4.88 s | It held, narrowly. |
| | `crowd-on-one` | 13.7 s; 10.0 s * | The order on the port was right, but the crowd shared the seniors' queues in the gate, and honest requests timed out. It was never demoted, since each block broke its herd. |
| Demotion by datagrams and by demand | `ambush` | 4.11 s | |
| | `crowd-on-one` | 3.48 s; 2.18 s * | Calm: 3.30 s. |

## Being last is not enough

With sketches a block takes 0.7 s, and 1,000 greedy juniors made that 1.22, 1.26 and 1.33 times as
long although they were served last. Sending them 80 Gbit/s took about six of the host's cores, and
a block needs them all. Most of that is the lab, where clients and relays share cores, but a relay's
own pushes compete in the same way. Holding such a crowd to a tenth of the port for a second gave
1.07 and 1.01. A fixed second would waste the port when an honest later generation is still fetching
the block before, so the hush now ends when the elders stop asking.

Greedy clients who came just before the first block were senior, and still cost 1.26 and 1.53 times.
They claim slow links, and slow links could pass their elders for 300 ms at once. That became 20 ms.

The hush first looked only at who was first in the lanes when the block came, so one honest request
at that instant switched it off. It also made the port look calm, which could have promoted the crowd.

## Promises

An overtaken request gets a new promise, and is refused only beyond its patience. Dropping it at the
promised time would mostly drop requests at the head of their lane. Estimates do not foresee
overtaking, so in a whole-block herd, where slow links take the first second, about 40% of requests
are refused and asked again.

## Runs that are left out of the figures

The machine for the figures is virtual. During seeds 811 and 812, and the first run of 813, its host
withheld up to 44% of the cores' time: calm runs broke P2, most floods fell short, and runs with
sketches that were not void took up to 2.9 times as long as their calm twins. The script has shown
stolen time since. Seed 804, which has the three worst ratios for 1,000 greedy clients, lost 2% and
is kept. A run of seed 801 was void because a replay flood began late; floods are now set up ahead.

## Honest blocks looked like a crowd

On separate machines, 12,300 clients with a block every 3 s broke P2 (10.6 s) while the ports kept up
on average, and the late clients were those admitted last. The ports were never calm, so after 5 s the
fallback served by age, and the youngest waited behind each next block. A test of the scheduler alone
showed the same. Each new block now starts the first generation's 5 s again. The price is that a crowd
which came in drops is not found while blocks are under 5 s apart: one gap in seven, at a mean of 30 s.

Looking at the queue in place of the port's use, as CoDel does, was not built. Two honest blocks in a row
leave a standing queue too. Later generations keep the old rule, since they already wait behind their elders.

## A crowd that was never served for long enough

`ambush` broke P7 in one run of six on a slower machine (5,077 ms), always worst at its second block. A log of
each review on 24 cores showed why. The lab's crowd could only send requests for about twice the port, so
its overreach took 8.5 s to reach the limit; and it was served only between blocks, so it never held the
port for 5 s. It was still senior when the second block came. A generation now counts as holding the port
while it asks for it, served or not. That block went from 4,293 ms to 3,751 and 3,532.

A lower limit on overreach was not tried: by arithmetic, the repeats of a large honest generation can reach
6 s. On 18 cores the attackers, clients and relays saturate the host, and the earlier build took 17 s.
