# Tests that had been eased

A model reviewer listed these commits.

The following were restored by a model that had not written them. A model tester then read them. It found the second only partly restored, which has been finished since, and the others sound.

| Commit | What it eased | Now |
|---|---|---|
| 1765bcb9 | The soak allowed a signed time to be 3 s old, and counted from an earlier announcement. | It is 0.5 s from the same announcement again. One run, with seed 4801 on a busy machine, broke no rule. |
| 916acfb3, 2add6139 | The check for storms counted a push to eight addresses once. | It counts every datagram again, and [client-61](bugs/client-61-replays-draw-uploads.md) is fixed in the pool. |
| 64e5a214 | A losing branch had up to 10 s to end, where it had had 2. | It has P2's 5 s, and the bound on bytes stays. Its 72 MB need 3 s at a serving port's cap, so 2 s cannot be met. |
| 2d15372f | A pool's needless requests were no longer counted. | They are, and it sends two: [test-200](bugs/test-200-pool-asks-for-what-is-pushed.md) is open. |
| a23635f0 | A story had other times, and withheld a block. | Both stories run. The old one, as it was, fails in two rounds of eight. There the node has fetched the block, so `fresh` is right, and only that is excused. |
| fc416f10 | Crowds left `fresh` with no word of the block out of their count. | The checker is as before that commit, with no excuse for a port's drops. [deadline-13](bugs/deadline-13-fresh-under-gross-overload.md) has the fix. |
| 4a120c9c | A narrow path dropped small blocks too. | It is as before. A model tester checked it. |
| b060fd4f, 5b8239b9 | A node had 25 s to leave a one-way path, and reports were not counted. | It has 15 s, and all count. Two model testers checked it. |
| b57e50b8 | `LossyCatchUp.EmptyBlocksDoNotComeOneByOne` had 40 s, where it had had 30. | It has 30 s again, which needed no change to the client. Its three runs take 24, 12 and 10 s, and 30 runs with other delays took 3 to 25 s. |
| 9d2b28ed | The story of stray heartbeats had five relays instead of three. | Both run. The old one failed, and [has been replaced](bugs/relay-413-stray-heartbeats.md#what-matters). |
| 32bd2ece | Two timed cases of shaped lines keep their clients' blocks in memory. | A model tester found them as strict about shaped lines. It also found that this hid [client-692](bugs/client-692-tips-wait-for-old-files.md), which is fixed. |

`GapsBehindAServer.AreToldBesideADeadRelay` and `Gaps.TheyAreFilledBehindAServerWhenTheOnlyKeeperReturns` had 150 and 90 s. They have their first 40 again, by [client-1404](bugs/client-1404-dead-relay-holds-back-gap.md).

## Changed checks that a later review listed

A model that had written none of them read each.

| Commit | What changed | Verdict |
|---|---|---|
| Many | A `known_bug` mark could not fail. | Each has an outer bound now, and in virtual time fails if its bug does not show. Two crowds of deadline-7 met their figures, and lost their marks. |
| 8be38202 | All of `validator_large_branch_stalls --huge` was marked. | The mark is off, with relay-693. |
| cc96822f | The checker lets a client be `fresh` without a block that every relay has lost. | Sound. By P8 nobody lacks such a block, and the excuse ends 5 s after a relay regains it. |
| 5e0e1b70 | `bad_sector_in_read_only_floor_dir` makes the disk writable before it expects `ready`. | As strict. The minute must still pass on the read-only disk, and being ready there was itself [store-152](bugs/store-152-failed-floor-copy-counts.md). |
| 2580e471 | The order's model followed the new rule for a first copy, and a test's debt went from half a block to one and a half. | The debt is sound, since a smaller one no longer costs a place. The model had no bound on a first copy at the very end of its share, and has one again. |
| 6e8b2850 | `make_new` has the peers forget the relay. | Sound where a case needs a start from a snapshot, which a relay that they remember [must not make](bugs/operator-163-restored-key-jumps-to-snapshot.md). But `snapshot_start_misses_editions` is about a lost disk, so its old form runs again, as `--remembered`. |

That model also checked a later change, d8215596, by which `scrub_stalls_on_lost_log` cuts all logs and not only the first. It loses as many bytes as before, and is as strict.

`node_calls_use_up_ports --validator` gave its 300 blocks 10 s, which [timed the machine](bugs/client-901-timeout-runs-behind-others.md). It now gives 50 s, in which no used port is free again, and allows 20 connections where the ports allowed 200. Another model checked it, and found it stricter about ports.

## Tests of the bridge's pool side that changed with their rule

A model tester that had not written the change read each, and found it as strict for what is promised.

| Test | What changed | Why |
|---|---|---|
| `NotifierTest.ALongRunThatHasWaitedForOneSync...` | It asked for every body of a burst, and was expected to fail. It asks for the tip, the order, and the right bytes for each count. | [bridge-409](bugs/bridge-409-rawblock-burst.md) |
| `PoolServer.*` | Calls give the node's password. Without it only `submitblock` may pass, where 18 calls did. | [bridge-1100](bugs/bridge-1100-templates-for-anyone.md) |
| `Services.ANodeThatRefused...` | A node that has not refused is told the truth at 280 behind, where it was 501. A new test checks every height. | [bridge-1105](bugs/bridge-1105-core-stays-behind-at-pruning-relays.md) |

`rawblock_leaves_pool_on_old_tip --slow --instant-templates` required that `getmininginfo` outwait the loan. It now requires the lent height of all four calls, then the old height once the loan is called off, and then the new one again after a further notice. A model tester read it, and found it as strict.

The cases' `StandInRelay` wrote its edition into the half that became the tip's age, so the edition never changed, and `relay_strips_witnesses` failed in its set-up. It now writes both fields. No check changed, and the tip's age is as before. A model tester read it, and found it as strict.

## Tests of guesses that were deleted

These changed with [the rule on whose block it is](whose-block.md), and that on transactions. A model tester that had not written the changes checked the first five rows.

| Test | It asked | Now |
|---|---|---|
| `Cases.shared_payee_exposes_hidden` | That payees decide | `hidden_exposed_by_foreign_block --same-payee` forbids exposure even for the pool's very payee. |
| `own_block_waits_behind_foreign`, `hidden_kept_from_foreign_block` | That a block with the usual payee leaves, if only the node has it | It is given to `--rpc`. In the first, the bridge is then killed. Cases in which only the node is given a block have `--trust-node-blocks`. |
| `pool_credited_with_foreign_blocks` | That such a block counts as mined | It counts as unknown. |
| `report_credits_bridge_for_spare`, `Gains.OfSeveralNodes…` | `other_peer` beside a spare that took the block | Unknown, since the first node may have had it from the spare. |
| `Bridge.APoolsBlockReaches…`, on bcoin | That a lone node's transactions go ahead | It gives `--send-all-transactions`. |
| `candidates_outlive_mempool`, the soak, two tests of `PeerTest` | That the bridge asks as a peer | The same transactions come by RPC, or with the flag. |
| `OneServer.IsNotShownToTheHijackerOfAPool` | What [cannot be had](hidden-6-limits.md), as an expected failure | It shows both sides of that limit. |
| The seeds of `--pools` | `saved`, but any miss with an unused hidden address was excused as test-3 | `saved` or "not confirmed" within the same deadline. |

## Tests of external validators

A model tester that had not written the changes read each, and found it strict about the new answer. Of the last row it read a quarter.

| Test | It asked | Now |
|---|---|---|
| `Cases.bcoin_withholds_race_loser`, `validator_forgets_replaced_blocks --whole-disk` | That such a block is saved, as expected failures | That it is [not judged](bugs/bridge-12-words-and-privacy.md), long before the timeout, and that its holders are named truly. |
| `validator_pruned_only_holder --silent`, and two cases of pruning bcoins | That the only holder is believed | The block is withheld. With [`trust_only_holder`](bugs/ledger-1303-only-holder-believed.md) they ask what they did. |
| `Chain.HoldsOnlyWhatAnExternalValidatorCallsValid` | That a block too large for the roster is invalid | It is never held, and invalid once the validator says so. |
| `RpcValidatorTest.OnlyTheBlocksPlace…` | That `headers-only` is a side branch | The node is behind. |
| Sixteen tests of blocks from before BIP 141 | | The same. They set [the former default](bugs/ledger-1302-regtest-witnesses-stripped.md) themselves. |

## Tests of `drain`

A model tester that had not written the change read both, and found them as strict.

| Test | It asked | Now |
|---|---|---|
| `Feed.TheLastFrontThatServesIsNeverDrainedOfItsClients` | That a site is drained in 9 s while a client polls and says nothing | In 10 s, while it says that it needs nothing. One that says nothing [holds the drain](bugs/operator-400-site-drain-strands-clients.md), in a test of its own. |
| `Cases.lossy_clients_hold_drain` | That `drain` returns, as an expected failure | That it says "Drained". |

## Tests of freshness and the ordered stream

A model tester that had not written the changes read each, and ran the case of stray heartbeats.

| Test | It asked | Now | Its verdict |
|---|---|---|---|
| `Lagging.StrayHeartbeats…`, `Cases.stray_heartbeats_keep_client_fresh` | For `isolated`, as expected failures | That no client is `fresh` [without a block](bugs/relay-413-stray-heartbeats.md#what-matters), with `Sweep/LossySides.*` | As strict about what matters. At 50 and 90% loss the case lacked no block for long, so that variant has 80 and 90 since. |
| `SeldomPolled.ARelaysBlockIsNotTaken…` | For `block_overdue` | For `claimed_by_one_relay` | As strict |
| `CompleteWork.FollowsAChainBack…` | | The same. Its rival is announced, or it would not become the tip. | As strict |
| `Cases.ordered_stream`, and the soak | That a kill repeats one line at most | That holds for a file, in `both_killed_skips_unread_lines --file`. For a pipe it was [what lost lines](bugs/client-1401-both-killed-skips-lines.md). | As strict about loss and order, and **eased** about repeats into a pipe. It is [replaced](#two-checks-that-stayed-eased) since. |

## A second reading of the changes since 8be38202

A model reviewer that had written none of them read these at 9ab6ce5f, and ran nothing. The three that it found weaker have been restored since: those seven seeds may not say "not confirmed" at all, P8 counts from the last echo, and the case sends everything.

| What | Verdict |
|---|---|
| P3's checker takes "not confirmed" | It excuses only the pool's not being told. P1's rules for the first relay, the mesh and a lost block do not read that word, so a block that misses a disk still fails. But it never asks why the pool cannot tell, and no test in `tests/lab/check/` covers it. |
| `Seed.ThatOnceFailedTellsAHiddenPoolThatItsBlockIsSaved`, and `--pools` seed 910000922 | **Eased** by that rule. They needed `saved` in time. The first now takes it at any time, and the second needs none. To restore them, count the deadlines that only "not confirmed" meets, and expect none. |
| P8, the row of 8 s | **Weaker in words.** It counted from the loss of touch. It now counts from the last moment of *hearing*, which lasts 2 s longer. The checker still counts from the cut. "Within 8 s of the last echo by which…" would restore it. |
| P8, the other changes | Sound. A client that has the block may now be `fresh` beside a relay that lacks it, which is true, and the last row then requires it. The rest adds duties or explains. |
| `candidates_outlive_mempool` | The same limit, but **probably less load**. It stops sending after 90 s, and its recorded time rose from 53 to 114 s with the change to RPC. Nothing checks that the 1.2 GB went. It should send all, without that stop. |
| The soak's flags | As strict, with the same traffic. But the new defaults run only in bridges with templates. |
| Two tests of `PeerTest` | As strict, together with `Transactions.*`, which replace the tests of `AheadSender`. No unit test now shows that a transaction which a node sends unasked stays private. |
| `OneServer.ServesAHijackedPool…` | Sound. The old expectation could not fail the test, and its pool has no hidden address, for which [the argument](hidden-6-limits.md) holds. It gains a check of delivery. |
| The tests that set the former `witness_time`, and the simulator | As strict. They have the chain that they had. |
| `Lab.AHistoryCanBeJudgedAgain` | As strict about judging again. `Cases.lab_hosts_*` replace the deleted commands. No test now gives `check` several histories, which it still takes. |
| Marked cases with longer waits: `lossy_new_client_is_late`, `shaped_clients_slow_their_server`, `shaped_upload_is_late` | As strict. Each keeps its 5 s, and the wait serves its new outer bound. |
| Cases that gained `--trust-node-blocks` or variants, or lost a mark | As strict. |
| The rest of the checker, the simulator, the attacks, the crowds and the cases' kit | Nothing weaker was found. Of some unit tests and of the kit's `pools.py`, only the deleted lines were read. No existing scenario changed. |

## With the surveys

| What | Change |
|---|---|
| `Economy.ANodePollsCoveredRelaysLessUntilTheMeshSplits` | It counted every datagram but neighbour lists as a poll's reply. Surveys are now counted apart, with a bound of their own. The bounds on replies are the same. |
| `Refill.NorWithoutTheTipOfPeersThatItNoLongerHears` | It withheld a block only on the mesh, and passed if the pool's offer of it, at a random 2 to 5 s, came late. The relay now hears no client. |
| `Hidden.ABlockLeavesFromThereOnlyAfterAWaitAndTheNextAtOnce` | Its hidden lines now get no surveys, so that the wait still applies. That was undone when [the skip was taken out](hidden-at-once.md), with its tests `AtOnce.*`. |

A model tester who wrote none of the three found them as strict.

## With the hedges

| What | Change |
|---|---|
| The model of `Egress` | It allowed a request to borrow a token only every 400 ms. It now allows, and demands, the budget's shorter gap in a search. The bound on all questions is the same. A model tester read it, and found it as strict, though it takes that gap from the budget under test. |

## A second reading of the changes from 3ab5f293 to 258f0f22

A model tester read the changes to existing tests, scenarios, the model, the checker and the simulator, and ran nothing. It found none weaker. Of `tests/plan` and `tests/edge/runner` it read only its own.

| What | Verdict |
|---|---|
| Scenarios, modelled costs and the checker | No scenario or cost changed. The checker only gains `hold`. |
| The simulator's relays | They keep the overview at once, and apart from the disk. So it outlives a power cut or a full disk, and simulated restarts flatter the dark share. |
| `Economy`, `Refill`, the test of `rawblock` | As strict |
| The model of `Egress` | As strict in its bound. It takes the gap from the budget that it tests, so it no longer pins that value. |
| `OneWayInMany`, `BehindABucket`, seed 910000580, the test of `sendcmpct` | Stricter. The first three lost their marks. |
| `SubmitTimeouts` | It lost its mark with client-901. The tester made that change, and nobody else has read it. |
| The rest | New names, new signatures and additions |

In 154470ea, two stories were **eased**: `DarkMining.ItIsUnknownToAClientThatIsCutOff` and `…NorByRepeatingOldOnes` wait 16 s for the share to become unknown, where they waited 10 s. A survey now lasts longer, since crowded relays are asked less often. Both are **restored** to 10 s: only a busy client's survey lasts longer.

In 77e70f66, `alerts_test.yml` lost one expectation of the retired `TesseraLargePoolSilent`, and the other now names `TesseraMiningCutOff`. `Hidden.ItsReportsDoNotShow…` reads the report's new form. A model tester compared both with 3ab5f293, and found them as strict. Four changes to the rule of `TesseraMiningCutOff` each fail the test. One pool with 5 to 10% now raises only `TesseraIncident`. It found `BehindABucket.AShaperDrawsFewCopies` stricter without its mark: under 2 copies, where 3 passed.

`Bridge.APoolsBlockReachesNodes…InFewBytes` counted all that came until the node had the block, and failed once on a slow machine. Its limit is unchanged. If that takes over 2 s, it now measures the idle bytes of the further time, and takes them off. A model tester read it, and found it as strict about the block's bytes. Steady chatter after a block would be taken off too, in such a run. With a stall of 9 s put in, it counted 18,806 bytes and took off 4,956.

`LongRunsOnAThinLine.PassTheOnlyWayOutInTime` played one draw, which had to have between 1 and 200 late deliveries, and so turned with any change of timing. Seeds 1 to 10 gave 2, 71, 0, 8, 12, 706, 0, 0, 6 and 278.
It now plays the first seven. The bug must show in one, the first and the median keep the bound of 200, and each must deliver the branch with nothing but lateness. The other draws may have 1,500, since the product does not keep 200 on every seed. A model tester found that as strict.

`Cases.signed_move_ends_hijack --crash` now kills the clients too, with the same 15 s. A model tester found it as strict.

`long_poll_stays_at_frozen_spare` and `long_poll_stays_at_hung_spare` now begin their poll once the first node has the calls. Under load the spare often had them first, so the one failed in its set-up, and the other missed its fault. No limit changed. Another model read the change, and found it as strict.

## With the doubt of emptied relays

`Returning.ItWaitsForEveryPeer…` required that one late peer's table be believed, which was [operator-3900](bugs/operator-3900-last-record-sets-the-shares.md). It now requires that of two, and forbids it of one.

## Two checks that stayed eased

**Repeats of the ordered stream.** Release 8be38202 promised one repeated line after a kill, and lost the lines in a pipe if the reader was killed too ([client-1401](bugs/client-1401-both-killed-skips-lines.md)).
For a pipe no program can keep both: the killed client leaves the same state whether its reader took the lines or died with them. The reader's process may even live and drop them, as a supervisor does that closes the pipe.
So the old check demanded a loss there. A file keeps both, and so do `--after` and the API.

| Who | May repeat after a kill |
|---|---|
| The soak's `ordered` clients, which now print to a file, and `Cases.ordered_stream --file` | One line, by the old rule as it was |
| Further clients, `ordered piped` | Only lines that no clean stop has confirmed, and of those the manual's 1,024 and the last burst. The eased rule allowed any 1,024, but no burst. |

**"Not confirmed" in P3.** At 8be38202 the checker required `saved` everywhere, and the seeds of `--pools` excused any miss beside an unused hidden address, as test-3. The eased checker took "not confirmed" for it everywhere.
Now stories and the lab require `saved` again. Only those seeds take the other word, within the same deadline, and only if the run itself shows that no announcement could tell:

- the word of only one honest relay can reach the pool; or
- the pool had no tip when it submitted, and its first lay above the block, as in seed 583909250. An old block that it submits again looks the same, and the relays may lack that one.

Receipts would tell in both, and expose the address. With a pool whose descendants never stand for a block, the eased checker failed none of the first 200 seeds, and this one fails 2.
Neither fails one of those for a client that takes no second relay's word.

A model tester that wrote none of the three read them.

| Change | Verdict |
|---|---|
| The soak's repeats | As strict as 8be38202's for a file, and the rule fired nine times on a record of pipes. For a pipe it asks exactly what the manual says. |
| "Not confirmed" | As strict as 8be38202's in stories and the lab, and stricter in the seeds. It excuses a little more than it must: a pool that hears two relays in turn, and never both at once. |
| `Returning.ItWaitsForEveryPeer…` | Stricter: the late table is still required to count, and one alone is forbidden to. |
