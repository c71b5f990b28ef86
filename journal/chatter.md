# Whom a client watches, and what it sends under attack

## The problem

Under the attack a client made 175 to 275 sends for each block, against a target of 70. In the real lab each costs about 22 µs of some core.
The hard part is that one honest path must stay enough, although a client cannot know of a block that only a far neighbour has.

## One datagram for each link and block is a floor

Take a client that misses some relay, and a neighbour that may have a chain to it. Let every relay that the client hears lie to it alone. To the client, that run looks like one
with no block. To the neighbour and to the honest relay, it looks like one in which the client has been served. So in the good run too, the link must carry a datagram for each block,
or one every few seconds.

| Design | Outcome |
|---|---|
| Watch the close ones, and all once a block is overdue | In a split mesh, or behind a lying relay, nothing becomes overdue. |
| Watch all unless two relays have just said that they hear all (98826d9e) | `have` fell from 43 to 16.5. It broke P2 beside two liars ([neighbour-45](bugs/neighbour-45-two-liars-end-the-watch.md)). The second relay's word and the watches for each dead relay took back much of that. |
| Watch all unless *every* relay has just signed | Sound, but not built. It needs signatures gathered over the mesh, and a dead relay still makes everyone watch all. By my count it saves 5 in this scenario. |
| A standing watch at all neighbours, always | Not built. It saves about 6 as a hijack begins, and costs 25 for each block in peace. NATs would still need a poll every 20 s. |
| **Watch all while any relay is missed. The far ones tell half a second late.** | Chosen. By then most clients have the block, so those datagrams do not compete with it. A server that itself hears late passes the word on at once. |

As at 6f7cb8e, such a `Have` is repeated only in a split mesh. If it is lost on the one honest path beside liars, the next poll or block makes up for it, within 21 s.
An answer to each would cost 25 more sends.

## Measured

The attack without its flood, at an eighth, seed 5101, in virtual time. Sends for each client and block; a block's share of the run is 4.5 s. Each column has questions and answers together.

| | All | `have` | Watches | Attestations | Greetings | `hello` | `poll` | `carried` |
|---|---|---|---|---|---|---|---|---|
| 55513e8b | 175 | 16.5 | 23.8 | 26.0 | 8.3 | 7.6 | 25.1 | 24.3 |
| Late watches, which a `Have` renews; no second relay's word; a one-way client asks one neighbour and not eight | 168 | 30.6 | 17.2 | 13.2 | 8.8 | 6.6 | 24.2 | 25.4 |
| The guide is polled only while news is open; a silent newcomer is greeted twice; no watches at a start; few hellos; the close ones are polled as a hijack begins | 157 | 26.8 | 16.6 | 14.2 | 7.5 | 0.5 | 24.3 | 25.8 |
| With the changes to lanes and the way up of 11188dd0 | 142 | 26.7 | 16.3 | 14.2 | 7.2 | 0.5 | 24.3 | 22.2 |
| A late watch ends only once it costs a datagram; [deadline-4](bugs/deadline-4-stale-as-a-hijack-begins.md) | 143 | 26.4 | 15.6 | 14.6 | 7.3 | 0.5 | 24.4 | 23.6 |

At full size with the flood, in virtual time and with the same seed, one run of later code made 147: `have` 29, `carried` 26, `poll` 24, attestations 17, watches 16 and greetings 7.
These changes were not timed apart in real time, so the gain from telling late is reasoned and not measured.

**The target of 70 is missed, and is about the floor.** The promises need 26 `Have`s, 12 polls (each relay every 3 s) and about 9 for attestations (one a second). The blocks and forecasts themselves take over 20.
What is left above that is mostly `carried`, and the first two seconds of the hijack, in which a client makes about 170 sends.

## What failed

| Tried | What happened |
|---|---|
| Taking the relay for a one-way client's guide, [always](chatter-relay-as-guide.patch) | A submitter whose relays answer and drop its bytes found no way up (`--neighbours --seed 365`). Pools and stalled submitters still ask all that are close. |
| Watching all as soon as a relay has not answered | Every new client did so while the far relays admitted it, and servers passed their bound on sends. One that has never answered now has 2 s. |
| Watching all at a seldom polled relay's first repeat | In peace, one client in forty did that every 3 s, at 100 sends each. The repeat now comes after half a second, and the watches 0.3 s after it. |
| Polling relays out of reach every 3 s on one relay's word | After a hijack the ports were 85% useful, where 90% is asked. The first relay to return now has the others polled at once. |

## What could not be deleted

- **The size questions.** With them dropped, `cut_off_across_activation --restart` fails on real processes in both mixes with 6f7cb8e: the client lacks three blocks for good. They also mend
  [neighbour-47](bugs/neighbour-47-unnamed-rivals-behind-an-old-server.md). The guesses at bodies are gone.
- **`Noted`.** The one neighbour on the far side of a split is seldom a parent, so lanes do not replace it. A poll in its place would cost two datagrams for one, and no answer at all would cost 20 repeats.
  Its repeats, the late `Have`s and the rest after a large wave now share one timer.

## Counted again

At 3ab5f293, at an eighth, with `real-graph+hidden+no-renting`, in virtual time. A trace of every send, for each client and block:

| Seed, and its share without a relay | All | `have` | `poll` | Watches | Greetings | Attestations | `carried` | Blocks, lanes, forecasts |
|---|---|---|---|---|---|---|---|---|
| 8102, a third | 130 | 25 | 22 | 19 | 13 | 7 | 13 | 31 |
| 8104, three quarters | 164 | 27 | 24 | 20 | 9 | 15 | 41 | 28 |

The hijack's first two seconds make about 200 of a run's 1,300. Over half of `carried` is polls, and four in five of those take two carriers or more. A client that hears no far neighbour cannot learn which of them has a way.
**70 cannot be had with P2 as it stands:** the `Have`s, a poll of each relay every 3 s and the blocks themselves make 65 to 70 before any client is stranded.

| Tried | Gain | Outcome |
|---|---|---|
| A listed neighbour keeps its place for two minutes, however many tips pass | About 1 | Dropped. Mute servers kept their places too (`ListedFirst.*`). Most newcomers replace ones that the hijack has silenced. |
| A search greets only when its poll is lost | Under 1 | Dropped, for so little. |
| A client that has a way tries each carrier, and one sidestep, once in 3 s | See below | Kept |

**It did feed itself** behind a thin server. Once a block was 1.5 s late, every client behind that server searched for one-way paths through it: 180 polls a second, a fifth of its line.
In `LongRunsOnAThinLine.*`, resting each carrier cut them by about 30%, and late deliveries from 1,197 to 431. That story still swings with any change of timing: resting the sidesteps too gave 631, and the next unrelated commit under 200.
Most of that line goes to offers of one branch that come by five ways, and to five readers of the same headers, which is deadline-9.

None of this lowered the total. At 61eb0e3b, with surveys and pages through neighbours, an eighth with four clients in five stranded makes about 200.

## What each kind buys

At 63fea618 and soon after, at an eighth with no flood or poison, `real-graph+hidden+no-renting`, in virtual time, one run each. [A patch](chatter-trace.patch) logs every send, and slows the servers. The patches here apply to that commit.
Seed 8104 strands three clients in four. Its sends for each client and block:

| For | Sends | Of those, in the hijack's first 3 s |
|---|---|---|
| `Have`s, two in three of them late | 27 | |
| Straight polls | 24 | 6 |
| Carried polls, at all hops | 21 | 4 |
| Watches and their answers | 19 | 12 |
| Attestations, carried ones too | 18 | 3 |
| Greetings | 9 | 4 |
| Lanes' upkeep | 8 | 2 |
| Surveys and reports | 8 | |
| Blocks, pages, transactions and the rest | 41 | |

Times are the means over the hijack's seven blocks of the median, the 99th percentile and the last client, in ms. The last moves by 100 with any change, and *stale* by a tenth. That is how many of 1,794 clients said so falsely.
Reach was 99.72% and every promise held in each run, since the scenario has no liar.

| Change | Sends | Times | Stale | Outcome |
|---|---|---|---|---|
| None | 175.4 | 136, 333, 642 | 531 | |
| No late watches | 148.4 | 140, 333, 572 | 449 | They buy only P2 beside liars, and so stay. |
| An attestation every 2 s, and 250 ms at a hop | 172.1 | 138, 329, 685 | 558 | Attestations fall by 7, but chains lapse and 5 more are carried. |
| **No word of a way's lesser changes**; pages reported 200 ms later | 173.1 | 138, 340, 620 | 547 | The first saves 1.2, and is kept. The second saves 0.4. |
| [No greet beside a repeated watch](chatter-greeting.patch): a watch that fails its seal draws the greeting | 3.5 fewer | | | On a full line the greet is the second chance that keeps a neighbour. `LongRunsOnAThinLine.*` had over 200 late deliveries on three of six seeds, and with the greet at most 2. |
| That, and [a server with a chain has only two relays' polls carried](chatter-few-carriers.patch) | 166.0 | 138, 334, 651 | 509 | It saves 6, and gives up six ways to the one honest relay. |
| That, and such a server keeps no one-way path | 164.2 | 140, 333, 637 | 428 | 15 fewer are carried, and others rise by 7. |
| A pool's transactions as trains | 174.8 | 137, 338, 597 | 554 | They did not join. I did not find out why. |

Datagrams for the same peer within 0.5 ms are 21 sends, and no one pair of types is over 3. To join them into trains would lower the count and leave every datagram on the wire, so it was not built.

**70 is missed, and no thinning reaches it.** The changes that keep every promise save 1%, and all of the above together would leave about 130. What could reach it is one answer that every relay has signed, gathered over the mesh as a survey is.
While that comes, a client needs neither late watches nor polls of relays out of reach, straight or carried. That is about 60 sends. It costs eight signatures for each answer, and one dead relay brings all of it back.

## Slow servers

The same seed, with each server's processor time multiplied, and the greeting's patch:

| Factor | Sends | Carried | Requests | Times |
|---|---|---|---|---|
| 20 | 168.8 | 34 | 7.8 | 153, 343, 551 |
| 100 | 183.0 | 42 | 9.5 | 170, 695, 1,377 |

So servers that double the wait draw 8% more, mostly searches for carriers, and each block's burst has ended before the next. It does not feed itself there. It did behind a thin line, by
[reads of headers](bugs/deadline-9-rare-seeds.md).
