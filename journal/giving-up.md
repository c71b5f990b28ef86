# When a block is given up

A default no longer makes a gap at once: see [slow or silent is not gone](slow-is-not-gone.md).

## Problem

A client tells a `gap`, and a bridge says `notfound`, for a block that is not to be had. The rule was that one relay has denied it, and every other
has too or has been silent for 10 s. Model testers showed three wrong answers with honest members and default settings
([client-41](bugs/client-41-gap-on-a-lagging-relays-word.md), [client-40](bugs/client-40-false-gap-at-heavy-loss.md)):

- A relay that had not got the block yet counted like one that had pruned it.
- Neighbours had no say, although in a hijack they are the way to the relays that have it.
- Time counted against a relay even while the client's own budget dropped the questions.

A verdict was also reviewed only every 20 blocks.

## The word "no more"

| Option | Outcome |
|---|---|
| A flag in the denial | Not built. Older relays never set it, so during an upgrade no gap would be told. If every copy of a block is damaged, nobody could ever say it. |
| The relay's `lowest_block`, from the survey | Not built. It is up to 20 blocks old, and says nothing of side blocks. |
| **A denial by a relay whose signed tip had passed the block when it was asked** | Chosen. It needs no new field, and is as true of a snapshot as of pruning. |

The tip is taken at the question and not at the answer, since an announcement can overtake a denial. A relay that has only damaged a block
withholds its denial for 10 s, in which a peer usually mends it.

## Neighbours

A serving client denies a block that it has not in stock, and then fetches it for the asker. So its denial means "not yet", and it has no "no more".

| Option | Outcome |
|---|---|
| Tell no gap while a relay is out of reach and a neighbour answers | Not built. One dead relay would keep every client with a gap `stale`, as nearly all have neighbours. |
| A neighbour says that it is fetching | Not built. Anyone can be a neighbour, and could say so for ever. |
| **Wait while neighbours deliver such blocks, and 10 s more** | Chosen. A liar can buy time only with true blocks. |

The cost falls on a client that has neighbours while a relay is dead: each window of 512 pruned blocks takes 10 s, so by arithmetic a week's
absence takes 400 s to be told. If every relay answers, neighbours are asked once and nothing waits.

### A second look

A model tester ran whole clients in virtual time beside a relay that prunes, with the two others hijacked, and got false gaps in six of seven settings without
loss ([client-50](bugs/client-50-gap-beside-a-delivering-neighbour.md), [neighbour-35](bugs/neighbour-35-sizes-asked-of-a-pruned-relay.md)).
The wait had guarded only a neighbour's denial. It now guards the block, whatever the neighbour has said or left unsaid.

| Setting (blocks of 900 kB, and some 200 small ones) | Before | After |
|---|---|---|
| 10 blocks, the neighbour's uplink 0.5 Mbit/s | Gap after 47 s | All in 262 s |
| 50 blocks, its uplink 2 Mbit/s | Gap after 54 s | All in 341 s |
| 20 blocks, its downlink 2 Mbit/s | Gap after 163 s | All in 220 s |
| 50 blocks, the client's downlink 2 Mbit/s | Gap after 37 s | All in 267 s |
| 10 blocks, the client's downlink 0.5 Mbit/s | Gap after 14 s | No gap in 4 seeds. All in 253 to 841 s, but for one seed that lacked three after 900 s |
| 700 blocks of 2 kB | Gap after 11 s | All in 63 s |
| 30 blocks of 50 kB, 40% lost each way on all the client's paths | Gap in 3 of 4 seeds | In none of 6 |
| The same, 45% lost each way to the neighbour alone | Gap in 2 of 4 seeds | In 3 of 6 |

In the traced run of the last row the neighbour was out of reach: after four lost greetings, one that was not named is tried only every 20 s.

How long to wait for the next block:

| Option | Outcome |
|---|---|
| 10 s | A neighbour that needs 18 s for a block gives a false gap. |
| 60 s always | Not built. With one dead relay, a week's absence would take 40 minutes to be told. |
| The neighbour withholds its denial while it fetches | Not built. Older ones do not, and silence spends the asker's budget. |
| **60 s, but 10 s if the missing relays are down** | Chosen. Announcements already say whom each relay hears. A neighbour that needs over two block intervals for a block cannot follow the chain. |

So in a hijack that spares some relay, a true gap takes 60 s for each 512 blocks.

A neighbour that drips a false body looks like a slow one until the body is whole. By arithmetic it can hold a block's verdict for 20 minutes with each download of 4 MB.
That was not run.

## Silence

A relay that answers polls and ignores questions may be a liar, or hold the block behind a bad path. The two runs look the same
(`GivingUp.ARelayThatIgnoresEveryQuestionDefaultsUntilItAnswers`). If silence never counted, one liar would keep everyone with a gap `stale` for good. So it
counts, by questions that really left and not by time. A path that loses half each way answers one in four, and 0.75^48 is one in a million.

In virtual time, on a path that loses half each way beside a relay that prunes, the old rule failed in 4 of 8 seeds and the new one in none.
A mute liar now costs 12 to 34 s where it cost 10.

That was not enough: `heavy_loss_gives_false_gap` (real time, 16 followers at 48%) still failed in 2 of 6 runs. In the one that was traced, the holder's polls had been
lost for over 10 s, so it counted as out of reach. So while any relay's answers take many repeats, a holder may be out of reach for 60 s.

A holder that has described a block and sends nothing still has 10 s, or six times that if its answers take repeats.
And a relay defaults on no block while it supplies others that were denied, as with neighbours.

## Withdrawing a verdict

Asking about every gap all the time would cost questions for a week. `Verdicts` instead remembers who had not said "no more", and acts when one of those turns
up. A client is `stale` while it seeks, so a relay that comes and goes could keep it so. Each relay therefore rests between two withdrawals, twice as long each time:
in 600 s of virtual time, 50 returns cause 6.

A neighbour that turned up once withdrew the verdicts too. That missed one that had been there all along, and the gaps of an earlier run
([client-51](bugs/client-51-gap-never-filled-through-a-neighbour.md)), and made the client `stale` for one that had nothing. Now, while a relay is missing, one
neighbour or mute relay is asked about the two ends of the gaps every 5 s, and only a description withdraws.

A relay that described blocks and never sent them withdraws nothing by announcing a tip. With that trigger a liar would cost 10 s of `stale` again and again.

## What it costs in code

The rules left `BlockTable` for `Hearing`, and the table's naive model follows them decision for decision. `Verdicts` is new.
