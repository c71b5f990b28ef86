# deadline-9: some fresh seeds miss a deadline or send too much

**Found by** sweeps of `tessera-sim`: 45 of 80,000 seeds at 9eb7dc3. Rank 3. **Partly open.**

| Seeds | What shows |
|---|---|
| `--neighbours` 270107835, 270109692, 45019992; `--pools` 270119486 | The blocks of a fork of 105 are late, or saved late, through neighbours. |
| `--pools` 270121533; `--neighbours` 6025 | A node sends up to 27,434 datagrams beyond its rate, the last a `request_status`. |
| 270124198 | The same with 5,766, the last a `subscribe`. |
| 110056460 | A live relay is silent while it listens for its earlier announcements. |
| `--impostors` 41, 80, 90 (3 of 140) | The same, on a chain of 1,200 blocks. |
| `--neighbours` 741310, in some builds | A carrier uploads to relays whose paths drop blocks, and tells its next hop `busy` for 4 s. |
| `--pools` 270118342 | A client has a block 7 s late. |

**Mended.** A near relay that sent wrong bytes by two addresses ended each download at once, and the next began without a pause: 7,332
datagrams in 5 s (seed 310016835). After three failed downloads a block's backoff now goes on across them.
`TwoAddresses.OfARelayThatSendsOnlyWrongBytes*` failed without that. Two causes of slow forks are under [deadline-3](deadline-3-never-delivered.md).

A pool whose paths drop blocks repeated the offer of each of 105 blocks on every path: 3,401 datagrams beyond its rate in `--neighbours` 439,
which `Seeds.*` run. Now only the first four of a long run try all paths.

Since [deadline-18](deadline-18-replay-one-block-at-a-time.md), none of 600 `--impostors` seeds has a relay that is silent too long. One in 50 had.

A server also lists the headers below the side blocks that its announcements name, which spares it many repeated reads. Listing all that it was
fetching passed on a header that only a lying relay had listed, which broke P5 (`Seed.ThatOnceHadAServerList*`).

A serving port answered each block of each question in a datagram of its own. Now the answers to one question share datagrams, and so do blocks
that come within 30 ms. `--neighbours` 660000268 and `--rogues` 660000238 sent too much before that, and pass.
Waiting also for the blocks that a server fetches on order was wrong: eight are under way at once, so 3,000 took over 33 s (`Cases.restart_leaves_cut_off_client_stale`).

A sweep of 55513e8b from seed 830000000 had these failures: 1 of 20,000 plain seeds, 15 with `--neighbours`, 14 with `--rogues`, 53 with `--pools`, and 3 of 2,000 with `--impostors`.
One had a block never delivered ([client-58](client-58-side-parent-lost-in-restart.md)), and three reported a storm from a pool.

Of 26 seeds that sent too much, 14 pass after two more changes (`Seed.ThatOnceFailedKeepsServersCalm…`):

| Seed | Cause | Fix |
|---|---|---|
| `--neighbours` 830004635 | With no relay in reach, every server came to carry the block. Each then polled every relay four times a second, by way of three others. One port passed on 780 polls a second. | Only a client's own block hurries its polls. |
| `--neighbours` 910100575 | In an outage servers ask each other for attestations in a ring. At its end each answer settled an older request of the next server: 966 datagrams from one port. | An asker that has had a newer answer gets no older one. |

Seeds that failed in two sweeps, each of fresh seeds. None gave a wrong answer. One of the later ones ended before a block was delivered.

| Commit | First seed | Seeds in each family | Plain | `--neighbours` | `--rogues` | `--pools` | `--impostors` |
|---|---|---|---|---|---|---|---|
| ad76650c | 910000000 | 3,000 | 1 | 3 | 2 | 3 | 10 |
| 0085b0c0 | 960000000 | 2,000 | 2 | 2 | 0 | 1 | 5 |

The families began 100,000 apart, in the order pools, neighbours, plain, rogues, impostors. The second sweep had rogues before plain.

Three parts have files of their own: [deadline-340](deadline-340-lost-pages-at-random.md), [deadline-341](deadline-341-every-download-learns-anew.md) and [hidden-342](hidden-342-deep-blocks-never-saved.md). These were mended with them:

| Seed | Cause | Fix | Test |
|---|---|---|---|
| `--neighbours` 910001511 | A relay that had listed a block was asked before any neighbour, however slow. Each hop lost a round or two. | A round of only slow holders also asks a quick one. | `BlockTable.DecidesAsItsModelDoes`. `LongRunsInALine.*` passes without the fix too. |
| `--pools` 1011007501 | With no relay in reach, a carried poll could go round the servers until its eighth hop. | A copy is known at any hop. | `LongRuns.APollThatHasCome…` |
| `--neighbours` 1011103845 | Each block of a run was offered again to every relay at one pace. | All but two relays hear ever more rarely. In the story, 5,487 datagrams became 4,361. | `LongRuns.ThatCannotGetOut…` |
| Like `--rogues` 910000580 | A server confirmed a block anew at each offer for its receipts. | It does so once in 2 s. With the last row's fix, the story's 974 answers became 527. | `LongRunsForMany.*` |

One seed in a hundred has a deep fork, and those give most failures. With one forced into each of 600 seeds, 13 failed before the last two changes and 14 after. These were tried on the same seeds, and not kept:

| Tried | Failed |
|---|---|
| A server passes only ten offers a second to a second neighbour, and tells of new blocks less often when several wait | 16 |
| That, rarer offers, and twice the ration of offers that are passed up | 12, with larger bursts at ports |

With all these changes, 7 of 40,000 fresh seeds failed: no plain one, 3 with `--neighbours`, 2 with `--rogues` and 2 with `--pools`. None gave a wrong answer or left a block undelivered.
At c6be8e33 it was 19 of 56,000, two of them undelivered.

Two more causes of bursts are mended:

| Seed | Cause | Fix | Test |
|---|---|---|---|
| `--neighbours` 1200001441 | After a pause of 6 s, a server passed on 597 old polls at once. | It drops polls that came over 1.5 s from when it last ran. | `OneWay.PollsThatPileUp…` |
| Forced deep forks | The first 32 blocks of a run all repeated their offers at full pace. | The pace falls with every six that wait ahead. In the story, 4,361 datagrams became 3,829. | `LongRuns.ThatCannotGetOut…` |

The second was measured on 1,000 `--neighbours` seeds with a deep fork forced into each, about half the bounds on sends, and 1.6 s for the backlog in place of 4.2. The last two rows were not kept.

| Change | Late | A port sent too much | A client did |
|---|---|---|---|
| None | 14 | 39 | 40 |
| The falling pace | 13 | 41 | 12 |
| That; a read of headers goes on once its side block connects; no word is asked for that has come | 16 | 37 | 12 |
| That pace; no word is asked for that has come; four questions for words at once; a run goes only to the guide and the neighbour that last got a block saved | 14 | 35 | 11 |

A sweep of 367ff618, with the later changes to client-380, ran 20,000 fresh seeds in each family. In all, 25 failed.

| Family | First seed | Wrong | Undelivered | Late | Too many sends |
|---|---|---|---|---|---|
| `--pools` | 1300000000 | 1 | 2 | 11 | 3 |
| `--neighbours` | 1300100000 | 0 | 0 | 1 | 1 |
| `--rogues` | 1300200000 | 0 | 0 | 2 | 2 |
| Plain | 1300300000 | 0 | 0 | 2 | 0 |

The two undelivered are [neighbour-544](neighbour-544-lost-block-not-carried.md), and pass since. Four of the late ones are test-3.
In 1300012137 a relay announced less than a client could have shown it, which breaks P4. That was [relay-606](relay-606-witness-dropped-by-budget.md).

A server with a downlink of 1 Mbit/s passed each offer up to two relays, and each answered with three receipts: 2,293 receipts for 106 blocks, which crowded out the blocks. While it lacks blocks, it now
passes each offer by one way. `LongRunsOnAThinLine.*` had 410, 474 and 203 late deliveries on three world seeds, and has at most 200 on each. Of three further seeds, two have none and one has 767, so the line can still collapse.
Going by `Line::is_lossy()` changed nothing.

**Open.**

| What shows | Cause |
|---|---|
| A serving port sends up to 2,300 small datagrams beyond its bound, mostly in a fork of 105 blocks. | Each is an answer: `Have`s, headers, receipts, and what it carries. |
| A client sends up to 8,000 beyond its bound in such a fork. | In the seed that was read, a liar's false sizes gave each block downloads that ask every 0.6 s, and each refusal pays for the next. Unpaid refusals would starve the true downloads. |
| A submitter sends up to 11,400 beyond its bound in such a fork (`--pools` 930201720). | It repeats the offer of each block to each relay, and refuses their requests while its queue is full. |
| About one `--impostors` seed in 750 has a relay that replays 1,200 blocks in 3.2 s or more, where it has 3 (910402071). | Its only whole peer is far away on a lossy link. One lost datagram holds many small blocks, and takes `CatchUpWindow` back to 32. [A least window of 32 datagrams](deadline-9-window-of-datagrams.patch) mended two of six seeds and slowed another, since most questions then timed out. It was not kept. `FarPeer.*` passes, but about 20 of that story's first 120 seeds take over 3 s. |
| A relay is silent for 3.6 s too long (`--neighbours` 920102854). | The only copy of its tip was damaged, so by the promise's terms it was not live. The checker counts a relay's own damaged copy. |
| A block is 0.5 s late (`--neighbours` 950100935). | The relays' paths drop bodies, and two requests to the one holding neighbour are lost. Every path of every relay then has its turn before that neighbour. |
| Two large blocks are 0.5 s late (`--pools` 910001003, at 351a803d). | A restarted client fetches from a sound neighbour, until it hears the relays. It then moves to their paths, which have heavy loss. |
| Blocks of a long fork are about 0.3 s late (`--neighbours` 910000062, at 351a803d). | The only server with a relay has a thin downlink. Offers, receipts, carried polls and requests fill it, over half are lost, and all are repeated. |
| A serving port sends about 800 datagrams beyond its rate, where it may send 700 (`--rogues` 910000580). | As in the first row: it is the one way to the relays for nine clients in a fork of 106. Each is told of most blocks twice, since bodies come before their words, and some read the headers twice. With fewer of those the blocks came sooner, and the burst grew. |
| Blocks of a long fork are 2 s late while the relays' paths drop bodies. | Futile requests to the relays seem to take the client's whole budget, so a neighbour that has claimed a block is not asked for 3 s. |
| A client is `fresh` for 1.1 s beside an isolated relay (`--pools` 1210002403, at 090b6d94). | It was put down to that relay's lie. It was the client's mistake: [client-1402](client-1402-unchanged-confirms-older-announcement.md). |

[The sweeps for 0.6.0](../simulator.md#sweeps-for-060) found these. None was traced, and none has a test of its own.

| Seed | Run at | What shows |
|---|---|---|
| `--neighbours` 380000584 | 541511c3 | A block is 1.4 s late at a client. It passes at e069131a. |
| `--neighbours` 382000155 | 8bd32a72 | A block is 0.03 s late at a client. |
| `--impostors` 382001226 | 8bd32a72 | A block is 1.1 s late at a client. |
| `--impostors` 381000816, 382000321 | e069131a, 8bd32a72 | A live relay is still silent 3 s or more after its start. |
| `--neighbours` and `--rogues` 382000228 | 8bd32a72 | A serving port sends 809 and 1,016 datagrams beyond its rate, where it may send 700. The first has a fork beyond the window. |

In the earlier table, seeds marked with a commit pass since, which may be by timing alone.

In `LongRunsOnAThinLine.*` the gateway read one fork's headers from five relays side by side: 933 KB, on a line of 1 Mbit/s. With [a patch](deadline-9-trailing-reads.patch), a read that trails by over a page
goes on from the branch's end. That made it 795 KB, and 174 missed deadlines for 410. It was not kept, since another mend had come first, and it has no test of its own.

Each of those reads also began above the fork, and was read to its end twice before one went deep enough. A page with a header whose parent is unknown now ends a shallow read at once
(`Following.AReadThatBeginsAboveAFork*`: 29 questions, and 52 without that). These are the story's missed deadlines with world seeds 1 to 9. What was left on the three seeds that were read is `saved`, up to 2 s late.

| | Missed |
|---|---|
| Before | 2, 71, 0, 7, 11, **706**, 0, 0, **669** |
| Now | 2, 71, 1, 7, 11, 0, 0, 0, 4; with seeds 10 to 15: 7, 0, 0, 2, 0, 4 |
| And a read that trails goes on from the branch's end, at any depth. Not kept: a liar's branch could keep it from the true one. | 4, 1, 4, 0, 2, 0, 2, 0, 3 |

**Tests.** `Seed.ThatFailsKeeps*`, `Seed.AlongChainsKeepsTheTightBoundsOnSends` and
`LongRunsOnAThinLine.*`, all expected to fail.
