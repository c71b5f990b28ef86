# Bugs

One file for each: who found it, how it showed, its cause, the fix, wrong guesses, and its test. "Open" marks those of which all or a part is
among the [known issues](../../README.md#known-issues).

| Bug | What happened | Open |
|---|---|---|
| [store-1](store-1-saved-behind-damage.md) | Blocks saved behind mended damage were lost at the next restart |  |
| [store-2](store-2-damaged-coin-table.md) | A damaged new coin table hid spends, and a read error aborted the relay |  |
| [store-3](store-3-replaced-image.md) | A coin database rebuilt during a snapshot was wrong |  |
| [store-4](store-4-scrub-missed-damage.md) | The scrub missed damage that a restart then tripped over |  |
| [store-5](store-5-crossed-damage.md) | Relays with different damaged blocks did not mend each other |  |
| [store-6](store-6-older-release.md) | Release 0.2.0 ran on a newer log and hid its blocks |  |
| [store-7](store-7-slow-or-ended-start.md) | A start was slow after large blocks, or ended at one passing error |  |
| [store-8](store-8-lost-disk-announces-less.md) | A relay that lost its disk announced less work |  |
| [store-9](store-9-failed-sync-believed.md) | A sync that had failed was believed after a restart |  |
| [store-10](store-10-false-witness.md) | A stolen key silenced its relay for good |  |
| [store-11](store-11-retention-frees-nothing.md) | A new `retain_blocks` freed nothing on a full disk |  |
| [store-12](store-12-pruned-into-dead-branch.md) | A relay that caught up pruned the winning branch's fork |  |
| [store-13](store-13-regained-blocks-were-pruned.md) | A relay held blocks again whose logs it had deleted |  |
| [store-14](store-14-scrub-stalls-on-undo.md) | After a log was lost, the scrub stalled on undo records |  |
| [store-15](store-15-look-alike-spoils-salvage.md) | One look-alike in a block makes the search behind damage drop sound blocks |  |
| [store-16](store-16-stall-while-coins-grow.md) | A block took 4 s while the coin set grew |  |
| [store-17](store-17-bad-sector-beside-the-log.md) | One bad sector in a small file kept a relay down for good |  |
| [store-18](store-18-bad-sector-at-the-end-of-the-log.md) | A bad sector at the end of the newest log stopped all new blocks |  |
| [store-19](store-19-restart-keeps-pruned-logs.md) | A restart just after a pruning left the pruned logs on the disk |  |
| [store-20](store-20-a-scan-skips-a-table.md) | One flipped bit dropped a whole coin table from snapshots and images |  |
| [store-21](store-21-cut-lifts-pruning-limit.md) | A short cut during a catch-up let pruning pass a fork |  |
| [store-22](store-22-blocks-above-a-snapshot.md) | A start from a snapshot left the stored blocks above it unheld |  |
| [store-23](store-23-old-side-block-in-the-way.md) | An old side block started over for each new tip, and held up the floor |  |
| [store-24](store-24-write-error-between-descriptors.md) | A `saved` block was on one disk only |  |
| [store-25](store-25-merge-damage-unheeded.md) | Damage that a merge found was ignored |  |
| [store-26](store-26-failed-merge-fills-disk.md) | A merge without room filled the disk every second |  |
| [store-27](store-27-a-sync-for-each-missed-block.md) | A start waited for a sync for each block that it had missed |  |
| [store-28](store-28-precheck-forgets-a-parent.md) | A precheck could forget a coin of the same block |  |
| [store-29](store-29-a-run-written-again-for-each-block.md) | A run that did not fit the disk was written again for each of its blocks |  |
| [store-30](store-30-a-rebuild-waits-for-room-that-it-has.md) | A rebuild waited for room that it had |  |
| [store-150](store-150-pruning-outruns-live-peer.md) | Relays pruned blocks that a live peer was still fetching |  |
| [store-152](store-152-failed-floor-copy-counts.md) | A floor's copy that could not be written counted as written |  |
| [store-154](store-154-failing-floor-dir-fills-memory.md) | Writes to a failing disk piled up |  |
| [store-157](store-157-lost-base-drops-all-blocks.md) | One bit in `base` dropped every block |  |
| [store-167](store-167-full-disk-at-a-logs-end.md) | A disk that filled just as a log ended could not be pruned |  |
| [store-281](store-281-late-floor-dir-loses-editions.md) | A late mount of `floor_dir` lost the roster's editions |  |
| [store-322](store-322-pruning-outruns-snapshot-fetch.md) | Relays pruned past the snapshot that a new peer was fetching |  |
| [store-323](store-323-read-only-keys-cost-floor.md) | A relay with read-only keys kept no copy of its floor |  |
| [store-640](store-640-full-disk-with-one-log.md) | A full disk that holds only one log was not pruned |  |
| [relay-1](relay-1-pruned-relay-jams.md) | A relay with `retain_blocks` took no block after a restart |  |
| [relay-2](relay-2-intake-first-come.md) | One sender kept all others' blocks out |  |
| [relay-3](relay-3-copy-shuts-out-original.md) | A reader of a client's datagrams cut it off |  |
| [relay-4](relay-4-mesh-keeps-bad-path.md) | The mesh stayed on a path that dropped or throttled data |  |
| [relay-5](relay-5-memory-without-bound.md) | A pool's headers and departed transactions filled the memory |  |
| [relay-6](relay-6-retarget-hides-lag.md) | After a fourfold retargeting a relay that was behind said that it was ready |  |
| [relay-7](relay-7-deep-fork-not-delivered.md) | A better branch over 512 blocks or 256 MB deep was not delivered |  |
| [relay-8](relay-8-time-namespace.md) | In a time namespace a relay served nobody |  |
| [relay-9](relay-9-race-waits-and-blind-offer.md) | A race's winner waited for an old side block, and an offer with no pass drew requests |  |
| [relay-10](relay-10-replays-and-churn.md) | Long recordings, old statuses and two pools' churn |  |
| [relay-11](relay-11-deep-fork-out-of-order.md) | A deep branch was not taken unless its blocks came parents first |  |
| [relay-12](relay-12-slow-clock-holds-block.md) | A relay whose clock was a minute slow held back a block that the others had saved |  |
| [relay-13](relay-13-mesh-stays-on-policed-path.md) | The mesh stayed on a path that is policed by packets a second |  |
| [relay-14](relay-14-full-relay-swallows-uploads.md) | A relay whose disk had long been full swallowed each new block |  |
| [relay-15](relay-15-refill-gives-up-block.md) | A relay gave up an old block during a peer's read error |  |
| [relay-16](relay-16-mesh-flees-to-slower-path.md) | The mesh fled from a lossy path to a far slower one |  |
| [relay-17](relay-17-most-relays-lag-together.md) | Relays that lagged together stayed ready, and kept their clients `fresh` |  |
| [relay-30](relay-30-sealed-trains-mistimed.md) | A relay replayed full blocks at 35 Mbit/s on an unlimited link |  |
| [relay-32](relay-32-slow-disk-keeps-relay-silent.md) | A relay on a slow disk never came back from a restart or a pause |  |
| [relay-33](relay-33-mesh-floods-itself.md) | 48 or 64 relays that started together never settled |  |
| [relay-34](relay-34-question-without-pass.md) | A peer's question without a pass could be replayed at any age |  |
| [relay-37](relay-37-catching-up-ends-the-doubt.md) | A relay that caught up part of the way said that it was ready |  |
| [relay-38](relay-38-questions-crowd-out-answers.md) | Relays that restarted together beside a narrow link crowded out each other's answers |  |
| [relay-39](relay-39-peers-asked-out-of-turn.md) | A relay may never ask the one peer that can give a second receipt |  |
| [relay-40](relay-40-transactions-confirmed-too-soon.md) | A relay confirmed transactions that it never got |  |
| [relay-42](relay-42-late-feed-keeps-clients.md) | A front with a late feed kept its clients stale |  |
| [relay-43](relay-43-restart-meets-dying-child.md) | A relay that was started just after a kill found its port in use |  |
| [relay-44](relay-44-pool-pushed-known-block.md) | A pool was pushed a whole block whose transactions everyone had |  |
| [relay-45](relay-45-front-with-fewer-addresses.md) | A front that came back with fewer addresses could crash |  |
| [relay-155](relay-155-withheld-rivals-starve-winner.md) | Retries of withheld blocks kept a valid one from its turn |  |
| [relay-156](relay-156-unjudged-block-silences-restart.md) | A block that no validator had judged silenced a restart |  |
| [relay-158](relay-158-false-holding-back.md) | A relay went on blaming a node that was back |  |
| [relay-160](relay-160-lying-peers-keep-relay-behind.md) | Peers that mostly lied kept a relay behind for good |  |
| [relay-162](relay-162-headers-below-snapshot-lost.md) | Headers below a snapshot were lost when all relays restarted |  |
| [relay-164](relay-164-one-mesh-source.md) | A relay with two mesh addresses depended on one |  |
| [relay-166](relay-166-stuck-relay-rereads-headers.md) | A stuck relay and its peers read all headers for each block |  |
| [relay-220](relay-220-front-never-fed-again.md) | A front that had lost its feed never came back |  |
| [relay-221](relay-221-feeds-stop-own-clients.md) | Feeds put the relay's own port in debt without bound |  |
| [relay-222](relay-222-history-takes-the-lease.md) | Newcomers' history took a front's lease |  |
| [relay-223](relay-223-feed-port-ends-relay.md) | The feed's port or address ended the relay |  |
| [relay-283](relay-283-ready-before-older-headers.md) | A refilled relay is ready before it has the headers below its snapshot |  |
| [relay-324](relay-324-own-blocks-end-lag.md) | Six blocks of its own made a relay that was behind keep clients fresh |  |
| [relay-413](relay-413-stray-heartbeats.md) | Stray heartbeats count as hearing half of the roster |  |
| [relay-581](relay-581-deaf-resyncing-holder.md) | A deaf relay that had announced nothing made all clients stale |  |
| [relay-606](relay-606-witness-dropped-by-budget.md) | A busy client's witness was dropped, so an emptied relay announced less |  |
| [relay-624](relay-624-lost-monitor-address.md) | A relay ended for want of its monitor's address |  |
| [relay-693](relay-693-huge-branch-stalls.md) | A branch of over 256 MiB sometimes stalled, and `submit` outlasted its timeout |  |
| [relay-760](relay-760-stale-with-a-faint-relays-block.md) | A client that has a barely heard relay's block is `stale` |  |
| [relay-1601](relay-1601-nat-entry-keeps-relay-silent.md) | A relay that restarted behind a NAT stayed silent |  |
| [relay-1406](relay-1406-easy-blocks-hide-lag.md) | Far easier blocks hid that a relay was behind |  |
| [relay-1609](relay-1609-huge-branch-waits.md) | A branch of over 256 MiB can wait for a validator that is down | yes |
| [bridge-1](bridge-1-relays-never-refilled.md) | The relays never got a block that one relay had once shown the bridge |  |
| [bridge-2](bridge-2-never-in-step.md) | The bridge was never in step, and kept its node's blocks back |  |
| [bridge-3](bridge-3-reorg-below-root.md) | A reorganisation from below the oldest header never reached the relays |  |
| [bridge-4](bridge-4-calls-altered.md) | Calls and blocks were altered on their way |  |
| [bridge-5](bridge-5-wrong-answers-to-pools.md) | `submitblock` and `status` misreported a pool's block |  |
| [bridge-6](bridge-6-http-trailer.md) | One HTTP request aborted the bridge or a relay's slow path |  |
| [bridge-7](bridge-7-unjudged-witnesses.md) | A relay served witnesses that its node had never judged |  |
| [bridge-8](bridge-8-many-chain-tips.md) | Relays stayed on a losing branch once their node knew 11,100 stale tips |  |
| [bridge-9](bridge-9-node-rpc-starves.md) | `--node-rpc` left its node without blocks |  |
| [bridge-10](bridge-10-no-thread.md) | A passing limit on tasks ended the bridge |  |
| [bridge-11](bridge-11-pruning-node-and-deep-forks.md) | With a validator, a pruning node stopped recovery, and a deep fork crawled |  |
| [bridge-12](bridge-12-words-and-privacy.md) | Unknown words condemned blocks, private transactions were marked public, and Java hung |  |
| [bridge-13](bridge-13-loser-holds-lane.md) | A withheld race loser held its node's next block back |  |
| [bridge-14](bridge-14-false-notfound.md) | A false `notfound` from the second time that the bridge reached back |  |
| [bridge-20](bridge-20-refill-of-a-deep-fork.md) | A refill of a fork over 512 blocks deep took two minutes |  |
| [bridge-21](bridge-21-dials-itself.md) | A bridge that waited for its node could take the node's port |  |
| [bridge-22](bridge-22-false-trouble-after-catch-up.md) | A false `trouble (node)` for a minute after bcoin had caught up |  |
| [bridge-23](bridge-23-withheld-blocks-fill-the-window.md) | With a validator, a fork's first blocks kept back those that they waited for |  |
| [bridge-24](bridge-24-orphan-tip-stalls-bcoin.md) | With the peer port and `--node-rpc`, bcoin did not catch up after a long outage |  |
| [bridge-25](bridge-25-service-bits-before-the-tip.md) | False service bits before the first tip |  |
| [bridge-26](bridge-26-large-backlog-by-rpc-alone.md) | With `--node-rpc` alone, a node that has missed over 64 MB gets none of it |  |
| [bridge-27](bridge-27-calls-use-up-ports.md) | Calls to a node used up the local ports |  |
| [bridge-28](bridge-28-own-block-counted-for-another-peer.md) | A block that the bridge gave was counted as first from another peer |  |
| [bridge-29](bridge-29-listener-taken-for-node.md) | Pool software that listens at the peer port was taken for a node |  |
| [bridge-30](bridge-30-passing-socket-errors.md) | One failed read ended a program |  |
| [bridge-31](bridge-31-inherited-signals.md) | Programs and hooks relied on how they were started |  |
| [bridge-32](bridge-32-key-by-acl.md) | A key that an ACL gave to the service's user was refused |  |
| [bridge-33](bridge-33-loose-block-taken-for-kept.md) | With `--node-rpc` alone, a node that called the tip known got none of the blocks below it |  |
| [bridge-34](bridge-34-reused-connection-waits-for-ack.md) | A call on a reused connection took 40 ms longer |  |
| [bridge-35](bridge-35-denied-call-stops-relay.md) | A node that denied `getdeploymentinfo` stopped its relay at a pruned block |  |
| [bridge-36](bridge-36-new-bridge-fetches-from-lagging-tip.md) | A new bridge that first hears a relay far behind fetches every block since |  |
| [bridge-37](bridge-37-restarted-bridge-refills-nothing.md) | A restarted bridge did not refill relays that were all behind it |  |
| [bridge-38](bridge-38-refill-waits-for-old-submissions.md) | A refill of a deep fork stood still for over 40 s |  |
| [bridge-39](bridge-39-sites-evict-each-other.md) | Bridges that shared a pool's key lost their pushes |  |
| [bridge-40](bridge-40-notice-gets-old-template.md) | A notice of a new tip got pool software the old template |  |
| [bridge-41](bridge-41-shared-threads-at-the-task-limit.md) | The threads that share a block's hashes end a bridge at its limit of tasks |  |
| [bridge-42](bridge-42-front-could-start-a-template.md) | A stolen front could make a pool mine on a block that no relay had validated |  |
| [bridge-43](bridge-43-lower-tip-after-a-kill.md) | A bridge told a lower tip after a restart |  |
| [bridge-120](bridge-120-long-poll-never-ends.md) | With several nodes, a long poll slept through new tips |  |
| [bridge-121](bridge-121-no-second-notice.md) | A pool that asks only at a notice was left on an old tip |  |
| [bridge-122](bridge-122-notices-skip-tips.md) | ZeroMQ and `--on-header` skipped tips |  |
| [bridge-123](bridge-123-instant-template-rules.md) | An instant template was given against the pool's own block |  |
| [bridge-124](bridge-124-spare-hides-answer.md) | A dead spare node hid the first node's answer |  |
| [bridge-125](bridge-125-new-block-called-duplicate.md) | A new block was called a duplicate |  |
| [bridge-126](bridge-126-templates-leave-unasked.md) | A template's private transactions went to the relays unasked |  |
| [bridge-127](bridge-127-public-after-last-peer.md) | A transaction was public after the node's last peer had left |  |
| [bridge-128](bridge-128-untrue-report.md) | A pool's report left out losses, and made one of a gain |  |
| [bridge-129](bridge-129-node-stays-behind.md) | A node behind `--node-rpc` stayed behind until the next block, or for good |  |
| [bridge-130](bridge-130-false-service-bits-by-neighbours.md) | A bridge with no relay in reach claimed to have every block |  |
| [bridge-131](bridge-131-node-rpc-keeps-its-blocks.md) | With `--node-rpc` alone, the node's blocks never reached the relays |  |
| [bridge-132](bridge-132-emptied-relay-withholds-replaced-block.md) | With bcoin as the validator, emptying relays in turn lost a saved block |  |
| [bridge-133](bridge-133-refused-block-counts-as-taken.md) | A block that bcoin had refused counted as taken |  |
| [bridge-134](bridge-134-spare-answers-for-busy-node.md) | A syncing spare answered for a node that was only busy |  |
| [bridge-135](bridge-135-busy-second-node-spins-bridge.md) | A call spun while the second node was busy |  |
| [bridge-136](bridge-136-race-loser-stalls-rpc-collector.md) | With `--node-rpc` alone, the block that decided a race was late |  |
| [bridge-137](bridge-137-spare-on-invalid-branch-stops-collector.md) | A spare on an invalid branch kept a valid block from the relays |  |
| [bridge-138](bridge-138-calls-go-to-spare-on-invalid-branch.md) | The pool's calls go to a spare on a branch that the relays have rejected |  |
| [bridge-326](bridge-326-servers-echo-lowest-block.md) | Cut-off servers echoed old word of where the blocks begin |  |
| [bridge-401](bridge-401-shorter-branch-at-one-node.md) | With a spare, a node's shorter branch with more work never got out |  |
| [bridge-402](bridge-402-rawblock-precedes-sync.md) | `rawblock` told of a tip before its record was on the disk |  |
| [bridge-409](bridge-409-rawblock-burst.md) | A long run of bodies that waited for one sync overflows ZeroMQ |  |
| [bridge-542](bridge-542-long-easy-branch.md) | A long branch of easier blocks stayed at the node |  |
| [bridge-600](bridge-600-long-poll-stays-at-spare.md) | A long poll stayed at a lagging spare after the better node had recovered |  |
| [bridge-601](bridge-601-restart-notices-old-block.md) | A restarted bridge told of blocks below its last tip, or of none |  |
| [bridge-602](bridge-602-no-notice-after-pool-gave-up.md) | A template that came after the pool had hung up counted as given |  |
| [bridge-603](bridge-603-notice-precedes-subscribers.md) | The notice of a block that came during a restart reached no subscriber |  |
| [bridge-604](bridge-604-wallet-call-at-lagging-spare.md) | A call that is not safe to repeat went to a lagging spare while the first node was busy |  |
| [bridge-605](bridge-605-report-credits-bridge-for-spare.md) | The report called the bridge first although one node had the block before |  |
| [bridge-1100](bridge-1100-templates-for-anyone.md) | Any local caller could read a pool's templates |  |
| [bridge-1101](bridge-1101-notices-silent-in-cut.md) | Notices did not follow a node that was ahead of the relays |  |
| [bridge-1102](bridge-1102-calls-disagree-with-notice.md) | After a notice, `getmininginfo` gave the old height |  |
| [bridge-1103](bridge-1103-long-poll-beside-frozen-node.md) | A long poll stayed on the old tip beside a frozen spare |  |
| [bridge-1104](bridge-1104-nodes-failure-as-verdict.md) | A node's own failure was given as a valid block's rejection |  |
| [bridge-1105](bridge-1105-core-stays-behind-at-pruning-relays.md) | Bitcoin Core stayed behind though the relays held what it needed |  |
| [bridge-1106](bridge-1106-pruned-node-hangs-up.md) | The bridge asked a pruned node for old blocks, and lost it |  |
| [bridge-1107](bridge-1107-unlike-core.md) | Two small differences from Bitcoin Core |  |
| [bridge-1108](bridge-1108-heartbeats-end-a-subscription.md) | A ZeroMQ subscriber's heartbeats counted against it for good |  |
| [bridge-1200](bridge-1200-blocks-only-peer.md) | A peer that takes no transactions made a pool's secrets public |  |
| [bridge-1201](bridge-1201-private-mempool-leaves.md) | A pool's private transactions went to the relays' operators unasked |  |
| [bridge-1202](bridge-1202-swallowed-payment.md) | The bridge made a node think that its user's payment had been sent |  |
| [bridge-1603](bridge-1603-dead-first-address.md) | A node's dead first address added 2 s to every block |  |
| [bridge-1608](bridge-1608-withdrawn-password.md) | A withdrawn password still got an instant template |  |
| [bridge-2500](bridge-2500-own-block-waits-for-node.md) | Rivals mined on a pool's block before the pool did |  |
| [neighbour-2100](neighbour-2100-only-parent-left.md) | A stranded client lost its only source of pages |  |
| [deadline-2101](deadline-2101-saved-credit-taken-for-speed.md) | A shaper's saved credit was taken for the line's speed |  |
| [deadline-2101](deadline-2101-saved-credit-taken-for-speed.md) | A shaper's saved credit was taken for the line's speed |  |
| [client-1](client-1-false-gap.md) | A block that a live relay held was given up for good |  |
| [client-2](client-2-tip-falls.md) | The tip fell across a clean restart |  |
| [client-3](client-3-stop-skips-blocks.md) | A stop soon after a tip skipped blocks |  |
| [client-4](client-4-wrong-tip-after-restart.md) | A restart gave a lower block as the tip |  |
| [client-5](client-5-new-blocks-behind-history.md) | `fresh` without new blocks, which waited behind the history |  |
| [client-6](client-6-one-relay-rejects.md) | One lying relay has a valid block rejected |  |
| [client-7](client-7-changing-digests.md) | One relay's changing digests starved any client |  |
| [client-8](client-8-fresh-after-a-pause.md) | `fresh` from an old snapshot, after a pause or a suspend |  |
| [client-9](client-9-shaper-flood.md) | Behind a token bucket, a client flooded its own line |  |
| [client-10](client-10-stops-and-reloads.md) | A stop drops hooks, SIGHUP lacks an address family, and `submit` says what it did not do |  |
| [client-11](client-11-slow-clock-and-side-ration.md) | A slow clock held a block up, and a shorter branch spent the side ration |  |
| [client-12](client-12-stray-answers-and-false-stale.md) | Slow answers give a false `stale`, and stray ones seemed to pass as proof |  |
| [client-13](client-13-bridge-tip-falls.md) | A bridge's tip fell across a restart after a full disk |  |
| [client-14](client-14-saved-though-pruned.md) | `submit` says `saved` of blocks that the relays have pruned |  |
| [client-20](client-20-deaf-pool-after-key-change.md) | After a relay's key change, a pool that hears nothing cannot get its block out |  |
| [client-21](client-21-key-change-drops-tickets.md) | With a signed roster, a key change makes newcomers of most clients |  |
| [client-22](client-22-key-change-ends-one-way-paths.md) | A key change takes a running node's one-way paths |  |
| [client-23](client-23-zeromq-topics-fill-memory.md) | One ZeroMQ subscriber can fill the memory |  |
| [client-24](client-24-slow-clock-wrong-reason.md) | A slow clock is reported as `small_datagrams_only` |  |
| [client-25](client-25-trickled-old-block.md) | A relay that trickled old blocks kept a returning client `stale` |  |
| [client-26](client-26-zeromq-endless-message.md) | A ZeroMQ subscriber can fill the memory with one endless message |  |
| [client-27](client-27-last-hook-at-a-stop.md) | A stop could still lose `--on-tip` runs in silence |  |
| [client-28](client-28-other-shapers.md) | History still delayed new tips behind slow or bursty shapers |  |
| [client-29](client-29-moment-of-loss.md) | Half a second of heavy loss could make a tip seconds late |  |
| [client-30](client-30-submit-waits-behind-loser.md) | `submit LOSER NEXT` holds the new tip for 60 s |  |
| [client-31](client-31-serving-clock-holds-block.md) | A serving client's slow clock holds a cut-off client's block |  |
| [client-32](client-32-old-headers-behind-neighbours.md) | A cut-off client that owed blocks below a checkpoint stayed `stale` |  |
| [client-33](client-33-low-serving-cap.md) | Behind a serving cap near 3 Mbit/s, a client paced itself to 0.8 |  |
| [client-34](client-34-upkeep-passes-straight-polls.md) | While a client sought carriers, upkeep could take the tokens of its polls |  |
| [client-35](client-35-saved-below-the-tip.md) | A pool with a hidden address is told `saved` of a block that no relay holds |  |
| [client-36](client-36-blocks-printed-twice.md) | A client that starts during a split prints blocks twice |  |
| [client-37](client-37-old-loser-as-first-tip.md) | A new client's first tip is an old race's loser, and it is `fresh` with holes |  |
| [client-38](client-38-old-tip-heard-first.md) | An old tip that is heard first makes a returning client owe all since |  |
| [client-39](client-39-submit-takes-state.md) | Root's `submit --state` keeps a stopped bridge from starting |  |
| [client-40](client-40-false-gap-at-heavy-loss.md) | A false `gap` on a path that loses just under half |  |
| [client-41](client-41-gap-on-a-lagging-relays-word.md) | Blocks are given up on a lagging relay's word, while a neighbour serves them |  |
| [client-43](client-43-failed-sync-believed.md) | A client believed a failed sync, and later could not start |  |
| [client-44](client-44-drafts-outlive-a-kill.md) | Half-written files outlived a kill |  |
| [client-45](client-45-blocks-above-first-tip-skipped.md) | A new client skipped the blocks above its first tip, with no `gap` |  |
| [client-46](client-46-gap-told-after-holder-returns.md) | A `gap` was told after its holders were back, and `fresh` came before the blocks |  |
| [client-47](client-47-falling-start-stores-untold-blocks.md) | When a client's start fell, it stored blocks as delivered whose lines were never written |  |
| [client-48](client-48-relay-keeps-reopening-gap.md) | A relay that claimed the blocks of a gap, and never brought them, made a client `stale` at every survey |  |
| [client-49](client-49-no-tip-after-a-full-disk.md) | After a full state disk, a client gave no tip until the next block |  |
| [client-50](client-50-gap-beside-a-delivering-neighbour.md) | A false `gap` beside a neighbour that is slow, or busy delivering |  |
| [client-51](client-51-gap-never-filled-through-a-neighbour.md) | A gap stays open although a neighbour can fill it |  |
| [client-53](client-53-gap-stays-open-behind-a-narrow-path.md) | A gap stays open beside a neighbour while its keepers answer only questions |  |
| [client-56](client-56-defaulter-withdraws-its-verdict.md) | A holder that had just defaulted withdrew the verdict |  |
| [client-57](client-57-ordered-keeps-replaced-blocks.md) | The ordered stream kept blocks that a shorter branch had replaced |  |
| [client-58](client-58-side-parent-lost-in-restart.md) | A side block whose child had come before a restart was never fetched |  |
| [client-59](client-59-an-unsigned-notice-made-a-block-wanted.md) | An unsigned notice made a block wanted |  |
| [client-60](client-60-editions-ratchet-freshness.md) | Each edition of a lacking tip added a second of freshness |  |
| [client-61](client-61-replays-draw-uploads.md) | Replays make a pool upload a block many times |  |
| [client-62](client-62-status-flaps-after-a-silence.md) | The status flapped after a silence of about four seconds |  |
| [client-63](client-63-false-work-voids-attestations.md) | One false announcement kept a cut-off client `stale` |  |
| [client-64](client-64-false-route-as-the-last-is-lost.md) | `route: relay` was told as the last way was lost |  |
| [client-100](client-100-dead-reader-loses-lines.md) | A reader of the ordered stream that died lost blocks, or kept a dead one |  |
| [client-101](client-101-example-forgets-deposits.md) | `examples/deposits.py` lost the waiting deposits at a restart |  |
| [client-102](client-102-restart-connects-race-loser.md) | A restart connected the loser of a race |  |
| [client-103](client-103-stream-begins-at-wrong-height.md) | The ordered stream began at the wrong height, or connected blocks with no file |  |
| [client-104](client-104-stream-read-before-lock.md) | Overlapping restarts used one `seq` for two lines |  |
| [client-105](client-105-replaced-block-below-gap.md) | A block that was replaced below a gap stayed connected |  |
| [client-106](client-106-ordered-false-fresh.md) | An ordered follower was `fresh` without its lines, and when it was cut off |  |
| [client-107](client-107-listener-throws-and-loses-blocks.md) | A listener that threw lost blocks for good |  |
| [client-108](client-108-needless-stale.md) | A client was `stale` for no reason after a relay fell silent, and in a reorganisation |  |
| [client-109](client-109-one-relay-keeps-clients-stale.md) | One relay that withheld or lost a block kept clients `stale` |  |
| [client-110](client-110-long-gap-takes-minutes.md) | A `gap` took a minute for each 512 blocks |  |
| [client-111](client-111-submit-order-and-lines.md) | `submit` jammed on files out of order, and ignored a client's second line |  |
| [client-112](client-112-full-disk-tears-line.md) | A full disk left half a line of output |  |
| [client-113](client-113-last-headers-through-neighbour.md) | Blocks just above a snapshot never came through a neighbour |  |
| [client-114](client-114-endless-timeout-spins.md) | A submission with no timeout hung the runner |  |
| [client-115](client-115-faults-of-the-first-fixes.md) | What the fixes of the ordered stream and of bridge-43 broke |  |
| [client-171](client-171-static-client-loads-modules.md) | The static client died when it looked up a name |  |
| [client-178](client-178-useless-way-keeps-off-tcp.md) | A way that brought no blocks kept a client from the listed servers |  |
| [client-179](client-179-ipv6-pool-and-listed-servers.md) | A pool could not use a listed server's IPv6 address |  |
| [client-180](client-180-sixteen-neighbours.md) | Sixteen named neighbours shut out the listed servers |  |
| [client-181](client-181-slow-proxy-with-a-limit.md) | A slow proxy with a limit on connections never got the client connected |  |
| [client-186](client-186-proxy-password-undecoded.md) | A proxy's percent-encoded password was sent as it stood |  |
| [client-220](client-220-stop-kills-hook.md) | An ordinary stop killed the running hook |  |
| [client-221](client-221-older-word-hides-deep-fork.md) | A neighbour's older word hid a fork below the checkpoint |  |
| [client-222](client-222-side-block-below-checkpoint.md) | A side block below a new client's checkpoint never came |  |
| [client-223](client-223-small-faults.md) | Small faults of `follow`, the library and the example |  |
| [client-224](client-224-checked-after-not-stored.md) | A checked `--after` was not stored until the next block |  |
| [client-225](client-225-submit-skips-the-proxy.md) | Beside a paused client, `submit --state` went round its proxy |  |
| [client-300](client-300-submit-skips-another-users-proxy.md) | `submit --state` went round the proxy of a client that it could not ask |  |
| [client-301](client-301-failure-forgets-dead-reader.md) | A client that failed did not repeat its dead reader's lines |  |
| [client-302](client-302-hook-lost-at-task-limit.md) | A hook that could not start was skipped |  |
| [client-303](client-303-words-outlive-their-keys.md) | A relay's words counted after its key had left the roster |  |
| [client-304](client-304-restored-state-reuses-seq.md) | A restored state gave new lines old numbers |  |
| [client-305](client-305-after-refused-after-long-catch-up.md) | `--after` was refused once the stream had gone 4,096 blocks further |  |
| [client-306](client-306-pruned-hole-behind-a-server.md) | Behind a server, pruned blocks held up those that the relays kept, and were never told as a gap |  |
| [client-307](client-307-stream-stuck-behind-lagging-tip.md) | A new stream once connected nothing behind a lagging tip |  |
| [client-380](client-380-pool-ignores-live-ipv6-server.md) | A pool ignored the only live listed server |  |
| [client-500](client-500-gap-waits-for-relay-out-of-reach.md) | A `gap` took a minute or more while a relay was out of reach |  |
| [client-501](client-501-gap-near-the-tip.md) | A gap that ended near the tip was never told |  |
| [client-502](client-502-checked-after-judged-by-stored-chain.md) | `--after` was refused at each restart by the stored chain |  |
| [client-504](client-504-extents-spoke-for-other-relays.md) | Signed extents gave false gaps |  |
| [client-505](client-505-extents-stop-after-one-hop.md) | A relay that was two mesh links away never signed its extent |  |
| [client-522](client-522-lagging-relay-stops-the-window.md) | A relay whose validator lagged stopped a huge branch |  |
| [client-541](client-541-submit-shows-second-address.md) | `submit --state` showed a volunteer what its pool keeps from it |  |
| [client-627](client-627-key-promotion-makes-pool-stale.md) | A pool was briefly `stale` when its relays' keys were promoted |  |
| [client-628](client-628-drained-relay-blamed-on-line.md) | A client said of a drained relay that large datagrams are dropped |  |
| [client-692](client-692-tips-wait-for-old-files.md) | On a slow disk, new tips wait for the history's files |  |
| [client-720](client-720-after-forgets-chain-below.md) | After one `--after`, a shallow reorganisation ends the ordered stream |  |
| [client-780](client-780-tcp-kept-after-udp-returns.md) | A client kept its TCP servers after UDP had returned |  |
| [client-1600](client-1600-stale-nat-entry.md) | A stale NAT entry cut a client off until it restarted |  |
| [client-1602](client-1602-tcp-in-narrow-tunnel.md) | TCP carried no block through a narrow tunnel |  |
| [client-1400](client-1400-tie-taken-for-a-verdict.md) | `--after` called a block replaced that only had a rival |  |
| [client-1401](client-1401-both-killed-skips-lines.md) | Lines in a pipe were lost with their reader |  |
| [client-1402](client-1402-unchanged-confirms-older-announcement.md) | A delayed announcement made a client `fresh` beside an isolated relay |  |
| [client-1404](client-1404-dead-relay-holds-back-gap.md) | A dead relay held back a gap behind a server |  |
| [client-1405](client-1405-lossy-budget-over-its-bound.md) | Beside overloaded relays, a node sent more than its bound |  |
| [client-901](client-901-timeout-runs-behind-others.md) | A block's timeout ran while it waited behind others |  |
| [client-2601](client-2601-liar-times-a-move.md) | A neighbour could move a client's port just as a block came |  |
| [client-902](client-902-saved-blocks-still-offered.md) | `submit` went on offering blocks that it had called saved |  |
| [client-1607](client-1607-two-reasons-mislead.md) | Two reasons for `stale` named the wrong cause |  |
| [client-2701](client-2701-queue-taken-for-lost-datagrams.md) | A queue at a server was given the wrong reason |  |
| [hidden-1](hidden-1-fresh-with-holes.md) | A pool said `fresh` while blocks or its tip were missing |  |
| [hidden-2](hidden-2-node-starves.md) | A pool's node got no block for a whole hijack |  |
| [hidden-3](hidden-3-needless-exposure.md) | A block that was already out exposed the hidden address |  |
| [hidden-4](hidden-4-saved-by-old-announcements.md) | `saved` was said on two announcements of any age |  |
| [hidden-5](hidden-5-stale-on-the-right-tip.md) | A pool was `stale` on the right tip |  |
| [hidden-6](hidden-6-foreign-blocks-and-visible-neighbours.md) | Another's block exposes the hidden address, and a hijacker sees a pool's neighbours |  |
| [hidden-7](hidden-7-named-neighbours-ignored.md) | A pool that named a neighbour still spoke to strangers |  |
| [hidden-8](hidden-8-lost-race-exposes.md) | With an external validator, every lost race exposed the hidden address |  |
| [hidden-9](hidden-9-stale-while-it-refetches.md) | A pool that lacked nothing was `stale` while its hidden address caught up |  |
| [hidden-10](hidden-10-exposed-by-what-is-out.md) | Blocks that were out exposed the hidden address, and one that was lost never left |  |
| [hidden-11](hidden-11-gap-omits-replaced-blocks.md) | A gap left out the blocks that had replaced the tip |  |
| [hidden-12](hidden-12-errands-lost-with-the-tree.md) | A node's requests were lost when the header tree was replaced |  |
| [hidden-13](hidden-13-no-refill-in-a-hijack.md) | In a hijack, relays that had fallen behind were not refilled |  |
| [hidden-14](hidden-14-dead-relays-last-word.md) | A dead relay's last word kept a lost block from leaving again |  |
| [hidden-15](hidden-15-neighbours-hold-back-gap.md) | An address that reached only neighbours kept a pool `stale`, although another heard every relay |  |
| [hidden-16](hidden-16-fresh-while-a-late-address-fills-a-gap.md) | A pool is `fresh` while an address that had no way fetches the blocks of a gap |  |
| [hidden-18](hidden-18-narrow-hidden-path-keeps-a-pool-stale.md) | A pool with a gap stays `stale` while one address gets no large datagram |  |
| [hidden-19](hidden-19-blind-copies-overrun-the-uplink.md) | A pool's blind copies overran its uplink, and held up the hidden address |  |
| [hidden-20](hidden-20-saved-and-not-told.md) | A pool that heard two relays at a hidden address was not told `saved` |  |
| [hidden-21](hidden-21-uptime-ties-address-to-pool.md) | Equal uptimes tied a hidden address to its pool |  |
| [hidden-172](hidden-172-every-address-exposed.md) | One block exposed every hidden address |  |
| [hidden-173](hidden-173-block-stays-at-one-relay.md) | A block that one relay had served back never reached the others |  |
| [hidden-174](hidden-174-exposure-lost-in-a-kill.md) | A kill could lose the record of an exposure |  |
| [hidden-175](hidden-175-forecasts-despite-the-flag.md) | Hidden addresses fetched forecasts despite `--no-forecasts` |  |
| [hidden-176](hidden-176-edition-stays-at-one-address.md) | A pool's cut-off address went on trusting a removed relay |  |
| [hidden-342](hidden-342-deep-blocks-never-saved.md) | A hijacked pool was not told `saved` for blocks over 100 deep |  |
| [hidden-403](hidden-403-rejected-branch-exposes.md) | A branch that the relays had rejected exposed the hidden address |  |
| [hidden-404](hidden-404-shared-payee-exposes.md) | Another's block that shared a minor payee exposed the hidden address |  |
| [hidden-405](hidden-405-own-block-behind-foreign.md) | In a hijack, a pool's block waited a minute behind foreign ones |  |
| [hidden-410](hidden-410-own-block-buried.md) | In a hijack, a pool's block in the midst of over 100 foreign ones is not seen |  |
| [hidden-540](hidden-540-restart-forgets-rejection.md) | After a restart, a rejected branch exposed the hidden address |  |
| [hidden-1203](hidden-1203-lack-heard-late.md) | A block that the relays had lost left from the hidden address too late |  |
| [neighbour-1](neighbour-1-unsigned-bytes.md) | Bytes that no relay stood for were passed down, stored or carried |  |
| [neighbour-2](neighbour-2-only-the-quickest.md) | Only the quickest neighbours were watched |  |
| [neighbour-3](neighbour-3-shadowed-announcements.md) | One relay's announcements hid the honest ones behind a server |  |
| [neighbour-4](neighbour-4-forgotten-blocks.md) | A server did not pass on blocks that it had evicted, or that no announcement named |  |
| [neighbour-5](neighbour-5-forks-and-families.md) | Forks crawled through a neighbour, an IPv6-only pool had none, and `submit --state` ignored one-way paths |  |
| [neighbour-6](neighbour-6-strangers-allowances.md) | Strangers could use up a volunteer's budget, greetings and carrying |  |
| [neighbour-7](neighbour-7-activation-behind-neighbours.md) | Behind neighbours, the blocks around the activation of witnesses never came |  |
| [neighbour-8](neighbour-8-refill-through-a-neighbour.md) | Through a neighbour, a bridge's refill of over 16 blocks never arrived |  |
| [neighbour-9](neighbour-9-new-blocks-behind-history.md) | Behind a server, new blocks waited 10 to 35 s behind the history |  |
| [neighbour-10](neighbour-10-new-block-behind-recent.md) | Behind a server, a new block waited for the last 15 |  |
| [neighbour-11](neighbour-11-losers-hold-places.md) | Withheld losers took a server's places by turns, and a new tip waited |  |
| [neighbour-12](neighbour-12-one-relay-replaces-all.md) | One relay's list could replace every neighbour that had failed |  |
| [neighbour-13](neighbour-13-one-host-fills-its-network.md) | One host could take all directory places of its network |  |
| [neighbour-14](neighbour-14-server-without-a-certificate.md) | Behind a serving client of 0.2.0, a newer client gets no tip |  |
| [neighbour-15](neighbour-15-uploads-past-the-budget.md) | A cut-off volunteer's guide drew a block as an upload without end |  |
| [neighbour-16](neighbour-16-deep-refill.md) | Through a neighbour, relays on a shorter deep fork were not refilled |  |
| [neighbour-17](neighbour-17-old-tip-first.md) | A server told new clients first of a stopped relay's tip |  |
| [neighbour-18](neighbour-18-half-of-a-low-cap.md) | Behind a low serving cap, a client now and then used half of it |  |
| [neighbour-19](neighbour-19-unjudged-block-circles.md) | Serving clients handed each other an unjudged block for ever |  |
| [neighbour-30](neighbour-30-new-server-lacks-old-headers.md) | A server that had started lately fetched no block below its checkpoint |  |
| [neighbour-31](neighbour-31-forgotten-best-tip.md) | After dropping old headers, a cut-off server fetched nothing until the next block |  |
| [neighbour-32](neighbour-32-rivals-outrun-their-receipts.md) | Behind a neighbour, rivals that come faster than their receipts are missed |  |
| [neighbour-33](neighbour-33-later-holdings-end-the-search-for-a-fork.md) | Other holdings end the search for a fork, which then never comes |  |
| [neighbour-34](neighbour-34-one-way-pool-runs-dry.md) | A hijacked pool's blocks stopped after about 25 through one volunteer |  |
| [neighbour-35](neighbour-35-sizes-asked-of-a-pruned-relay.md) | A neighbour's bodies are never admitted, since the relay in reach cannot sign their sizes |  |
| [neighbour-36](neighbour-36-deaf-pool-tries-relays-one-by-one.md) | A pool that heard nothing never tried the one relay that its carrier reached |  |
| [neighbour-37](neighbour-37-older-pushes-spend-the-room.md) | A pool that heard nothing spent a new block's room on its older blocks |  |
| [neighbour-38](neighbour-38-server-long-without-a-certificate.md) | After a deep fork, a new client behind a server had no tip for 12 s |  |
| [neighbour-39](neighbour-39-repair-overwrites-checked-bytes.md) | False repair data overwrote bytes that had been checked |  |
| [neighbour-40](neighbour-40-stock-too-small-for-both-branches.md) | A server dropped blocks of a deep fork just after describing them |  |
| [neighbour-41](neighbour-41-deaf-pool-holds-up-its-block.md) | A pool that heard nothing held up its own block, and flooded its carriers |  |
| [neighbour-42](neighbour-42-carriers-hurried-for-ever.md) | A client on a one-way path never stopped hurrying its search |  |
| [neighbour-43](neighbour-43-lossy-node-slows-carried-blocks.md) | One node's loss slowed the blocks that its volunteer carried |  |
| [neighbour-45](neighbour-45-two-liars-end-the-watch.md) | Two lying relays kept a client from its one honest path |  |
| [neighbour-47](neighbour-47-unnamed-rivals-behind-an-old-server.md) | Behind a server of 6f7cb8e, a new client missed the rivals that no announcement names |  |
| [neighbour-170](neighbour-170-server-crashes-on-old-block.md) | A neighbour's question about an old block ended a serving client |  |
| [neighbour-177](neighbour-177-second-line-unused.md) | A node spoke to neighbours only by its first line |  |
| [neighbour-184](neighbour-184-nothing-older-than-a-week.md) | A server gave no block that was over a week old |  |
| [neighbour-185](neighbour-185-days-total.md) | A restart inflated the day's total, and a clock's step reset it |  |
| [neighbour-343](neighbour-343-new-block-by-height.md) | A carrier judged by height whether a block is new |  |
| [neighbour-544](neighbour-544-lost-block-not-carried.md) | A block that the relays had lost could not be sent again over a one-way path |  |
| [neighbour-690](neighbour-690-lost-datagrams-slow-a-stream.md) | Lost datagrams slowed the same client's stream |  |
| [neighbour-1604](neighbour-1604-listed-at-temporary-address.md) | A volunteer asked to be listed at its temporary IPv6 address |  |
| [neighbour-1605](neighbour-1605-revoked-relay-is-the-only-way.md) | A client whose only way is one-way misses that relay's new key | yes |
| [neighbour-1403](neighbour-1403-server-without-word.md) | A server without the relays' word caused a late and needless gap |  |
| [operator-1](operator-1-emergency-removal.md) | The emergency `roster remove` left the stolen key in force |  |
| [operator-2](operator-2-signer-edit.md) | A change of signers in an older file brought revoked keys back |  |
| [operator-3](operator-3-editions-on-one-disk.md) | Editions lived only in the data directory |  |
| [operator-4](operator-4-emptied-relays.md) | Emptying one relay at a time lost all blocks below the snapshot |  |
| [operator-5](operator-5-promote-order.md) | Step 3 of a key change cut the relay off the mesh |  |
| [operator-6](operator-6-snapshot-relays.md) | A relay from a snapshot gave no tip, or never recovered |  |
| [operator-7](operator-7-small-tools.md) | Wrong weights, lost output, a port in use, dropped comments |  |
| [operator-8](operator-8-quorum-and-presets.md) | Two signers had a quorum of one, and the presets' work is cheap |  |
| [operator-9](operator-9-mover-keeps-edition.md) | A signed move that was given to the moving relay never left it |  |
| [operator-10](operator-10-no-task-ends-relay.md) | A passing limit on tasks ended the whole relay |  |
| [operator-11](operator-11-former-addresses-dropped.md) | A move closed former addresses without a word |  |
| [operator-12](operator-12-hung-fast-path.md) | A relay whose fast path hung said that it was ready |  |
| [operator-13](operator-13-all-keys-changed.md) | A relay with a lost disk cannot rejoin peers whose keys have all changed |  |
| [operator-14](operator-14-removal-noted-during-a-fetch.md) | A relay that was still fetching editions took a stolen key back |  |
| [operator-15](operator-15-new-key-and-moved-peers.md) | A relay with a new key and no editions never found peers that had moved |  |
| [operator-16](operator-16-check-ignored-floor-dir.md) | `check` did not look at `floor_dir` |  |
| [operator-17](operator-17-emptied-pruning-relays.md) | Emptying relays with `retain_blocks` lost blocks that they were to retain |  |
| [operator-18](operator-18-move-holds-back-editions.md) | A move that could not be bound held back every later edition |  |
| [operator-19](operator-19-check-stops-at-bad-sector.md) | Under the packaged unit, one bad sector kept a relay down |  |
| [operator-20](operator-20-reload-and-restart.md) | `reload` misjudged what needs a restart |  |
| [operator-21](operator-21-false-stranding.md) | A relay thought itself stranded, and gave up all its blocks |  |
| [operator-22](operator-22-damaged-only-copy.md) | A damaged only copy of an old block kept a returning relay behind for good |  |
| [operator-23](operator-23-old-roster-meets-snapshot-relay.md) | A client whose roster is mostly out of date gets no tip from relays that began at a snapshot |  |
| [operator-24](operator-24-wrong-reason-for-no-snapshot.md) | A stranded relay with no room blamed its peers |  |
| [operator-25](operator-25-leading-zero.md) | A leading zero made a number on the command line octal |  |
| [operator-26](operator-26-roster-sync-not-repeated.md) | A power cut could undo a revocation |  |
| [operator-27](operator-27-ready-and-deaf.md) | A relay behind a NAT was `ready` and deaf, or capped by an idle tunnel |  |
| [operator-28](operator-28-hijack-alerts-miss-and-lapse.md) | A hijack raised no alert, or one that ended before it did |  |
| [operator-30](operator-30-local-route-stops-the-start.md) | A relay whose address lay in a local route did not start |  |
| [operator-31](operator-31-late-blocks-missing-after-long-cut.md) | After a long cut, `report` and `block` left out many late deliveries |  |
| [operator-32](operator-32-printed-roster-drops-servers.md) | `roster export` and `roster unsigned` dropped the `[[server]]` tables |  |
| [operator-33](operator-33-two-families-counted-twice.md) | A client with IPv4 and IPv6 was counted twice |  |
| [operator-34](operator-34-pool-with-two-ways-is-not-heard.md) | A pool with two ways was shown as having none |  |
| [operator-35](operator-35-one-way-path-hides-the-hijack.md) | A one-way path hid the hijack from `status` |  |
| [operator-151](operator-151-ready-before-side-blocks.md) | An emptied relay was ready before it had the side blocks |  |
| [operator-153](operator-153-key-change-strands-floor.md) | A key in another folder left the floor's copy behind |  |
| [operator-161](operator-161-twins-run-on.md) | Two relays with one key both ran on |  |
| [operator-163](operator-163-restored-key-jumps-to-snapshot.md) | A relay that lost both its folders took itself for new |  |
| [operator-220](operator-220-drain-strands-clients.md) | `drain` sent away clients that had nowhere to go, or kept those that had |  |
| [operator-221](operator-221-drain-undoes-cancel.md) | A waiting `drain` undid `drain --cancel` |  |
| [operator-222](operator-222-deaf-relay-invents-incident.md) | A relay that had been down or cut off invented an incident |  |
| [operator-223](operator-223-restart-ends-incident.md) | A victim's restart ended its incident |  |
| [operator-224](operator-224-old-client-stop-is-incident.md) | Stopping a pool's client of 0.4.0 was an incident |  |
| [operator-225](operator-225-small-pool-has-all-power.md) | A pool with 1% of the blocks was shown with 100% |  |
| [operator-226](operator-226-report-omits-cut-off-clients.md) | `report` said 100% where 25% was true |  |
| [operator-227](operator-227-signer-change-lowers-quorum.md) | Replacing a signer lowered the quorum |  |
| [operator-228](operator-228-diff-omits-servers.md) | `roster diff` left out servers |  |
| [operator-229](operator-229-watchlist-drops-origins.md) | `watchlist` allowed only one of a prefix's origins |  |
| [operator-230](operator-230-file-replaced-whatever-it-was.md) | A file was replaced by rename, whatever it was |  |
| [operator-231](operator-231-emergency-removal-refused.md) | The emergency removal of a member failed |  |
| [operator-232](operator-232-ninth-address.md) | An edition with nine addresses kept a relay from starting |  |
| [operator-233](operator-233-check-passes-what-run-refuses.md) | `check` passed settings that `run` refuses |  |
| [operator-234](operator-234-planner-misreads-sheets.md) | The planner counted a "Grand Total", and overlooked weights with no heading |  |
| [operator-235](operator-235-purge-disables-bridge.md) | Purging `tessera` disabled the bridge of `tessera-client` |  |
| [operator-236](operator-236-crowded-gauge-misses-scrapes.md) | A scrape between blocks misses that a port is crowded |  |
| [operator-280](operator-280-new-relays-ask-for-ever.md) | Relays that were all new asked each other for ever |  |
| [operator-282](operator-282-new-key-jumps-to-snapshot.md) | A rebuilt relay with a new key takes itself for new |  |
| [operator-320](operator-320-stranded-refill-skips-blocks.md) | Emptying pruned relays in turn lost retained blocks |  |
| [operator-321](operator-321-empty-peer-ends-past-check.md) | An empty peer's answer let a restored relay skip its blocks |  |
| [operator-325](operator-325-two-new-relays-skip-snapshot.md) | Two new relays made each other replay the chain |  |
| [operator-400](operator-400-site-drain-strands-clients.md) | Draining a whole site stranded clients that had no other relay |  |
| [operator-406](operator-406-refill-counts-as-mining.md) | Old blocks that one relay fetched counted as newly mined at all |  |
| [operator-407](operator-407-long-cut-hides-late-blocks.md) | A lone client's long cut counted as 32 late blocks at most |  |
| [operator-408](operator-408-drain-raises-hijack-alerts.md) | A drained relay raised the alerts of a hijack |  |
| [operator-412](operator-412-stranded-new-key-forgets.md) | A relay with a new key can forget that it has lost blocks |  |
| [operator-620](operator-620-pool-credited-with-foreign-blocks.md) | A pool was shown as the miner of blocks that its node had only heard |  |
| [operator-621](operator-621-drain-mutes-kept-clients.md) | A client that a draining site kept was shown as lost |  |
| [operator-622](operator-622-listed-pool-leaves-lost-nodes.md) | Listing a pool's key raised an incident |  |
| [operator-623](operator-623-site-drain-withdraws-address.md) | A site's drain withdrew its shared address |  |
| [operator-625](operator-625-replaced-signer-raises-quorum.md) | The steps for a stolen signer turned 2 of 3 into 3 of 3 |  |
| [operator-626](operator-626-stdout-file-replaced.md) | `report --html /dev/stdout >> FILE` replaced the file |  |
| [operator-700](operator-700-refill-advice-refused.md) | An emptied relay named no block, and refused the snapshot that it advised |  |
| [operator-721](operator-721-slow-restart-ends-drain.md) | `drain` says "Drained" when the slow path restarts |  |
| [operator-722](operator-722-front-faults-raise-no-alert.md) | A flood or a dying fast path at a further front raises no alert |  |
| [operator-1500](operator-1500-exchange-hijack-unpins-mesh.md) | A route into the exchange's LAN ended every pinned session |  |
| [operator-1501](operator-1501-dead-pinned-link.md) | A silent fault of the exchange's switch split the mesh for minutes |  |
| [operator-1502](operator-1502-pins-cut-off-customers.md) | The pins took routes from a host's customers |  |
| [operator-1503](operator-1503-incident-blames-wrong-prefixes.md) | An incident named only the clients' prefixes |  |
| [operator-1504](operator-1504-report-forgets-silent-clients.md) | `report` left out long-silent clients without a word |  |
| [operator-1606](operator-1606-share-misses-unclaimed-blocks.md) | A pool's share could lie above its range |  |
| [operator-2300](operator-2300-first-dark-share.md) | The first dark share could be hidden, and erred low |  |
| [operator-2302](operator-2302-status-shows-no-dark.md) | `status` shows no dark mining power while the relay cannot know |  |
| [operator-3300](operator-3300-one-peer-misleads-emptied-relay.md) | One peer could mislead an emptied relay about dark mining |  |
| [client-3301](client-3301-unjudged-rival-holds-nothing.md) | A rival that was not announced held nothing |  |
| [operator-3302](operator-3302-hijack-told-wrongly.md) | A hijack that grew, or was ended by a move, was told wrongly |  |
| [deadline-2301](deadline-2301-lossy-line-returns.md) | A lossy line that came back was found by one relay's polls alone |  |
| [operator-2600](operator-2600-pinned-pool-takes-relays-prefix.md) | A pinned neighbour could take a relay's prefix that lay inside its own |  |
| [deadline-1](deadline-1-crowds.md) | A crowd makes admitted nodes late | yes |
| [deadline-2](deadline-2-corrupt-servers.md) | Corrupt servers make clients late | yes |
| [deadline-3](deadline-3-never-delivered.md) | Some blocks never get out, or never arrive |  |
| [deadline-4](deadline-4-stale-as-a-hijack-begins.md) | A client says `stale` as a hijack begins |  |
| [deadline-5](deadline-5-backlog.md) | The backlog after a long hijack is late | yes |
| [deadline-6](deadline-6-slow-entry.md) | A block that enters by a slow port is late | yes |
| [deadline-7](deadline-7-load-below-capacity.md) | Honest load below the ports' capacity makes clients late | yes |
| [deadline-8](deadline-8-carrier-tries-its-guide.md) | A carrier tries only its own guide |  |
| [deadline-9](deadline-9-rare-seeds.md) | Some fresh seeds miss a deadline or send too much | yes |
| [deadline-10](deadline-10-tip-after-deep-fork.md) | The first tip after a deep fork waits for the coin database |  |
| [deadline-11](deadline-11-old-tip-at-nearest-relay.md) | One relay that announces an old tip makes a node `stale` |  |
| [deadline-12](deadline-12-made-up-chain-through-a-neighbour.md) | A relay's made-up chain, passed on by a neighbour, starves a client |  |
| [deadline-13](deadline-13-fresh-under-gross-overload.md) | Under gross overload a client stays `fresh` too long |  |
| [deadline-14](deadline-14-throttled-upload.md) | A throttled path holds an upload beside a sound one | yes |
| [deadline-15](deadline-15-liars-beside-crowded-relays.md) | Lying relays can hold a node back for 7 s while the honest ones are crowded |  |
| [deadline-16](deadline-16-seeds-depend-on-the-compiler.md) | A seed was another run with another compiler |  |
| [deadline-17](deadline-17-storm-of-greetings.md) | Replays kept two servers greeting each other |  |
| [deadline-18](deadline-18-replay-one-block-at-a-time.md) | A relay replayed from a slow peer one block at a time |  |
| [deadline-19](deadline-19-overtaken-tip.md) | A tip that was overtaken on its way did not end freshness |  |
| [deadline-20](deadline-20-burst-of-waves.md) | Blocks on each other's heels make a serving port send too much at once |  |
| [deadline-21](deadline-21-cut-outlasts-a-throttle.md) | A relay's port stays at a 64th after its mesh paths were throttled |  |
| [deadline-22](deadline-22-shaped-clients-slow-their-server.md) | Clients on shaped lines talk their server's rate down |  |
| [deadline-30](deadline-30-true-download-stands-still.md) | Beside false sizes and heavy loss, a true download stands still |  |
| [deadline-31](deadline-31-withdrawals-take-the-last-tokens.md) | Under heavy loss, withdrawals take the tokens that requests need |  |
| [deadline-32](deadline-32-dated-too-late.md) | Two more ways in which an old block passed for new |  |
| [deadline-33](deadline-33-slow-mesh-hides-an-age.md) | A slow mesh makes a seldom polled relay's block look new |  |
| [deadline-34](deadline-34-search-starves-headers.md) | A search among silent neighbours took the tokens for a live relay's headers |  |
| [deadline-35](deadline-35-lost-repair-waits-a-second.md) | A lost repair waited a second |  |
| [deadline-36](deadline-36-probes-after-many-denials.md) | A block that had long been denied came two pieces at a time |  |
| [deadline-37](deadline-37-sample-starves-behind-pushes.md) | In a run of blocks, one waited behind all the later ones |  |
| [deadline-38](deadline-38-storms-in-a-deep-fork.md) | A serving port sent too much while a deep fork came through it |  |
| [deadline-39](deadline-39-replays-draw-two.md) | A replayed poll drew more than one datagram |  |
| [deadline-40](deadline-40-new-block-behind-streamed-backlog.md) | On a slow and far stream, a new block waits behind a backlog |  |
| [deadline-41](deadline-41-crowd-on-the-lanes.md) | Newcomers who posed as servers took a relay's port |  |
| [deadline-42](deadline-42-honest-debts-in-a-herd.md) | Honest nodes ran into debt at the end of a herd |  |
| [deadline-43](deadline-43-runs-and-spares-on-the-way-up.md) | Three rare faults on the way up |  |
| [deadline-44](deadline-44-recipe-lost-to-a-poll.md) | A recipe was thrown away if a poll had come first |  |
| [deadline-45](deadline-45-overtaken-page-of-headers.md) | An overtaken page of headers drew its whole reply again |  |
| [deadline-46](deadline-46-pushes-flood-a-slow-uplink.md) | A server learned nothing from the loss of its pushes |  |
| [deadline-47](deadline-47-reordering-slows-the-link.md) | Reordered replies took a link down to its least rate |  |
| [deadline-48](deadline-48-a-small-head-lowers-the-lanes-rate.md) | A small head lowers the lanes' rate for minutes |  |
| [deadline-49](deadline-49-one-way-in-many.md) | The only one-way path takes over 5 s to find |  |
| [deadline-50](deadline-50-repeats-left-standing.md) | Repeats that were left standing put an honest node behind a crowd |  |
| [deadline-51](deadline-51-join-kept-to-a-dead-address.md) | A join kept to an address that had been taken |  |
| [deadline-52](deadline-52-two-outward-links-in-a-row.md) | A way with two outward links in a row is not found |  |
| [deadline-53](deadline-53-stale-while-carriers-learn.md) | A one-way client is `stale` while its carriers learn their ways | yes |
| [deadline-54](deadline-54-proxy-slow-after-silent-cut.md) | A client behind a proxy came back late after a silent cut |  |
| [deadline-56](deadline-56-words-by-the-clock.md) | Old blocks came through a server at a third of the earlier pace |  |
| [pages-2101](pages-2101-saved-credit-taken-for-speed.md) | A shaper's saved credit was taken for the line's speed |  |
| [deadline-2900](deadline-2900-pushed-pages-inflate-the-line.md) | A home line was measured at 10 Gbit/s |  |
| [deadline-3100](deadline-3100-lane-rates-only-fall.md) | The rates of two blocks' lanes only fell |  |
| [deadline-3101](deadline-3101-side-block-unclaimed.md) | No neighbour claimed a side block |  |
| [deadline-3102](deadline-3102-hijack-slows-lanes.md) | A hijack that cut one reply short slowed all lanes |  |
| [deadline-57](deadline-57-last-clients-of-two-large-blocks.md) | The last clients of two large blocks are late | yes |
| [deadline-58](deadline-58-relays-sign-different-heads.md) | Relays signed different heads |  |
| [deadline-59](deadline-59-renewed-session-loses-stripes.md) | A client dropped its stripes after a new greeting |  |
| [deadline-60](deadline-60-end-of-a-reply-comes-first.md) | A small port sent the end of a reply first |  |
| [deadline-61](deadline-61-requests-stand-at-a-relay.md) | Requests stood at a relay beside a neighbour that had the block |  |
| [deadline-62](deadline-62-two-blocks-overflow-a-line.md) | Two blocks overflowed a home line |  |
| [deadline-159](deadline-159-old-headers-hold-up-new-blocks.md) | New blocks waited behind a read of all headers |  |
| [deadline-165](deadline-165-easier-branch-crawls.md) | A much easier branch was taken at two blocks a second |  |
| [deadline-168](deadline-168-far-lossy-peer.md) | An emptied relay refilled slowly from one far, lossy peer |  |
| [deadline-182](deadline-182-dead-listed-servers.md) | Silent listed servers hid those that worked |  |
| [deadline-183](deadline-183-tcp-after-a-new-address.md) | After a new address, a block by TCP took 11 s |  |
| [deadline-187](deadline-187-slow-to-leave-a-one-way-path.md) | A node stayed on a one-way path for 21 s after a neighbour was heard again |  |
| [deadline-188](deadline-188-throttled-line-keeps-tcp.md) | A TCP connection stays on a throttled line |  |
| [deadline-200](deadline-200-loss-taken-for-congestion.md) | Loss was taken for congestion |  |
| [deadline-201](deadline-201-forecasts-never-resume.md) | Forecasts never resumed |  |
| [deadline-202](deadline-202-poorest-paths.md) | The poorest paths still miss deadlines | yes |
| [deadline-220](deadline-220-removed-relays-delay-edition.md) | Removed relays delayed an edition |  |
| [deadline-221](deadline-221-tcp-under-heavy-loss.md) | Over TCP, heavy loss makes blocks late | yes |
| [deadline-222](deadline-222-policer-draws-many-copies.md) | A client behind a policer draws many copies |  |
| [deadline-223](deadline-223-lossy-new-client-is-late.md) | At 45% loss a new client's first tip can be late | yes |
| [deadline-260](deadline-260-hellos-grow-with-the-roster.md) | A new client's hellos grew with the roster |  |
| [deadline-261](deadline-261-headers-on-a-thin-line.md) | A thin line stood idle between replies of headers |  |
| [deadline-340](deadline-340-lost-pages-at-random.md) | A thin line that shuffles datagrams kept a new client from its tip |  |
| [deadline-341](deadline-341-every-download-learns-anew.md) | A long run of blocks never came while relays described them and sent none |  |
| [deadline-381](deadline-381-dead-tcp-clients-hold-places.md) | Dead TCP connections held a volunteer's places |  |
| [deadline-382](deadline-382-uploads-wait-for-the-wrong-taker.md) | Uploads waited for takers that could not use the uplink |  |
| [deadline-383](deadline-383-tcp-copies-after-line-slows.md) | A TCP client draws copies after its line has slowed | yes |
| [deadline-414](deadline-414-small-block-behind-repeats.md) | A deaf pool's small block waits behind repeats of large ones |  |
| [deadline-415](deadline-415-two-promisers-take-turns.md) | Two relays that only promise keep a block's last bytes from an honest one |  |
| [deadline-503](deadline-503-lossy-catch-up-crawls.md) | Small missed blocks came at a few a second under heavy loss |  |
| [deadline-506](deadline-506-lossy-catch-up-of-short-blocks.md) | Missed blocks of 4 to 8 KB come very slowly under heavy loss |  |
| [deadline-520](deadline-520-thin-line-seen-late.md) | A reader of headers did not see that its line was thin |  |
| [deadline-521](deadline-521-stragglers-hold-up-a-refill.md) | A few blocks that were lost twice held up a refill |  |
| [deadline-543](deadline-543-no-attestation-no-offer.md) | A block waited for an attestation before it went to any neighbour |  |
| [deadline-580](deadline-580-promise-renewed-unasked.md) | A relay could hold a request for ever by repeating its promise |  |
| [deadline-691](deadline-691-parallel-requests-blame-supplier.md) | One pause put the only working supplier half a minute behind |  |
| [deadline-900](deadline-900-headers-behind-a-queue.md) | Headers that wait in a long queue are asked for again |  |
| [test-2](test-2-excused-by-liars.md) | The simulator excused too much |  |
| [test-3](test-3-relaxed-checks.md) | Checks that were relaxed after 0.2.0 |  |
| [test-4](test-4-unreviewed-tests.md) | Tests that nobody had reviewed |  |
| [test-5](test-5-failed-once.md) | Tests that failed once |  |
| [test-6](test-6-cases-timed-by-the-wall-clock.md) | The cases timed their waits by the wall clock |  |
| [test-7](test-7-silent-servers-on-a-busy-core.md) | `silent_servers` ended a run whose relays were slow to start |  |
| [test-8](test-8-answered-by-deaf-carriers.md) | The lab's checker took a client for cut off that relays were answering |  |
| [test-9](test-9-tampered-path-stayed-open.md) | A tampered path stayed open, and the lab called P8 broken |  |
| [test-10](test-10-relays-not-ready-in-ci.md) | Three relays were not ready in 10 s, once, in CI |  |
| [test-11](test-11-stale-gate.md) | A build embedded the gate of an earlier build |  |
| [test-12](test-12-store-fuzzer-never-refetched.md) | The store's fuzzer gave no damaged block back out of turn |  |
| [test-13](test-13-hint-after-the-hook.md) | A test took a hook's line for the last |  |
| [test-200](test-200-pool-asks-for-what-is-pushed.md) | A pool asks for a block that is about to be pushed | yes |
| [test-411](test-411-ports-clash.md) | Tests of whole programs shared their ports |  |
| [test-781](test-781-shaped-lines-timed-the-disk.md) | Two cases on shaped lines timed the machine's disk |  |
| [ledger-1300](ledger-1300-own-difficulty-refused.md) | Relays rejected blocks that their validators accept |  |
| [ledger-1301](ledger-1301-validators-state-misread.md) | A validator that was behind, failing, or had found a fault was taken to hold a race's loser |  |
| [ledger-1302](ledger-1302-regtest-witnesses-stripped.md) | On regtest, one lying relay could pass off a block without its witnesses |  |
| [ledger-1303](ledger-1303-only-holder-believed.md) | A relay believed the only holder of a block about its witnesses |  |
| [ledger-1304](ledger-1304-old-word-believed.md) | Nothing said that an old verdict or a removed key was still believed |  |
| [deadline-1900](deadline-1900-poor-lines.md) | Throttled paths, reordering and growing queues made blocks late |  |
| [relay-1901](relay-1901-behind-ends-unmended.md) | A relay stopped being behind though it still lacked the block |  |
| [neighbour-1902](neighbour-1902-second-word-late.md) | A lost second word cost a hijacked pool its `saved` |  |
| [store-2700](store-2700-pruning-cost-more-than-it-freed.md) | Pruning took more disk than keeping everything |  |
| [deadline-2000](deadline-2000-search-starves-requests.md) | The search at a hijack's onset held up its first block |  |
| [deadline-2001](deadline-2001-one-lost-greeting.md) | One lost greeting made a client `stale` |  |
| [deadline-1903](deadline-1903-throttled-upload.md) | An upload stays on throttled paths beside a sound one |  |
| [deadline-2800](deadline-2800-small-bursts.md) | A policer with small bursts holds a download to a few Mbit/s | yes |
| [deadline-2801](deadline-2801-older-headers-delay-first-tip.md) | Older headers took seconds from a thin line's first tip |  |
| [client-1904](client-1904-late-notice-looks-new.md) | A notice that had waited made its block look new |  |
| [bridge-2702](bridge-2702-template-below-the-lent-tip.md) | A template could fall back below the lent tip |  |
| [deadline-3202](deadline-3202-debt-after-late-readers.md) | Beside a crowd, some admitted nodes get no block at all |  |
| [deadline-4000](deadline-4000-wide-uplink-kept-from-sound-path.md) | A wide uplink stayed on policed paths, beside a sound one |  |
| [deadline-4001](deadline-4001-sound-way-never-measured.md) | A first download stays slow, since the sound way is never measured | yes |
| [deadline-4002](deadline-4002-upload-behind-growing-queue.md) | An upload behind a growing queue is late | yes |
| [deadline-4003](deadline-4003-thin-uplink-stays-on-policed-path.md) | A thin uplink stays on a policed path, beside a sound one | yes |
| [deadline-4004](deadline-4004-narrowed-uplink-is-shared.md) | An uplink that has just narrowed is shared among the relays | yes |
| [deadline-4005](deadline-4005-throttled-relay-after-lies.md) | Once its neighbours have lied, a download stays on a throttled relay | yes |
| [deadline-4400](deadline-4400-attack-fills-one-machine.md) | On one full machine, the attack makes clients late | yes |
| [relay-3201](relay-3201-holder-unheard.md) | Relays vouched for the tip below a block whose only holder's port overflowed |  |
| [client-3800](client-3800-gap-behind-a-failing-line.md) | A `gap` for blocks that a neighbour is still fetching over a failing line |  |
| [client-3801](client-3801-replayed-lists-restart-pages.md) | Replayed lists of a restarted relay's old forecast drew a storm of pages |  |
| [client-3200](client-3200-forwarded-tip-undated.md) | A block that a neighbour told of first made a client `stale` for a moment |  |
| [operator-3600](operator-3600-cut-before-the-first-news.md) | A relay that was cut off in a network's first second hid its late blocks |  |
| [operator-3500](operator-3500-drain-makes-old-client-stale.md) | A drain made a client of 0.5.0 `stale` at its only relay |  |
| [operator-3900](operator-3900-last-record-sets-the-shares.md) | If all other relays had lost their disks, a liar could hide dark mining |  |
| [operator-4500](operator-4500-pool-without-a-path-is-dark.md) | A pool with no path to any relay counted as dark |  |
| [client-3901](client-3901-storm-over-a-lost-block.md) | A block that every relay had lost drew storms of requests and questions |  |
| [relay-3700](relay-3700-rest-after-silence.md) | An emptied relay filled its thin link, and then rested because nobody answered |  |
| [client-5000](client-5000-heard-is-not-on-the-block.md) | A pool that was heard counted for blocks that it was not on |  |
| [operator-5001](operator-5001-unknown-power-counted-as-present.md) | Power that a relay did not know of counted as present |  |
| [operator-5002](operator-5002-tiny-pool-holds-all-deposits.md) | A pool that mined nothing could hold all deposits |  |
| [operator-5003](operator-5003-pool-named-by-its-place.md) | A pool was named by its place on the roster |  |
| [client-5004](client-5004-finding-names-no-block.md) | A relay vouched for blocks that it did not have |  |
| [relay-5005](relay-5005-rivals-left-unnamed.md) | A deep rival, and an unjudged one after restarts, held nothing |  |
| [client-5006](client-5006-one-finding-spoils-a-survey.md) | One bad finding held all deposits |  |
| [client-5007](client-5007-restart-drops-end-of-hold.md) | A restart lost the end of a hold, and could undo a fall |  |
| [relay-5008](relay-5008-false-signs-keep-blocks-out.md) | A pool's false signs kept blocks out |  |
| [operator-5009](operator-5009-closed-site-holds-deposits.md) | A site that has closed, or has another name, holds deposits | yes |
| [operator-5010](operator-5010-one-site-speaks-for-another.md) | A site, a peer or a node spoke for power that was not its own |  |
| [operator-5011](operator-5011-bridges-of-0.6.0.md) | Bridges of 0.6.0 are counted wrongly during the upgrade | yes |
| [client-5100](client-5100-freed-header-told-as-block.md) | Freed memory was told as a block |  |
| [client-5101](client-5101-power-cut-loses-lines.md) | A power cut lost lines of a file |  |
| [client-5102](client-5102-damaged-record-reuses-seq.md) | Damage to the stream's last record gave one `seq` to two lines |  |
| [client-5103](client-5103-fresh-without-tips-parent.md) | `fresh` while the tip's parent was missing |  |
| [client-5104](client-5104-empty-path-turns-state-off.md) | `--state ""` ran with no state |  |
| [client-5105](client-5105-deep-reorg-skips-blocks.md) | A reorganisation below a client's first root skipped blocks |  |
| [client-5106](client-5106-known-loser-not-disconnected.md) | `--after` a known loser ended with exit code 2 |  |
| [neighbour-5107](neighbour-5107-checkpoint-below-root.md) | A volunteer had no checkpoint to give |  |
| [neighbour-5108](neighbour-5108-stranger-rebuilds-headers.md) | A stranger kept a volunteer copying its headers |  |
| [neighbour-5109](neighbour-5109-deep-loser-hides-side-blocks.md) | A deep loser hid other side blocks |  |
| [neighbour-5110](neighbour-5110-side-blocks-above-tip.md) | Unnamed side blocks above the tip never came |  |
| [client-5111](client-5111-api-forgets-replaced-top.md) | After a long absence the API forgot a reader's replaced top |  |
| [client-5112](client-5112-api-says-try-again-for-ever.md) | The API said "try again" for ever |  |
| [client-5113](client-5113-power-cut-loses-ports.md) | A power cut lost the client's ports |  |
| [client-5114](client-5114-safe-height-of-another-chain.md) | A reader was told the safe height of another chain |  |
| [client-5115](client-5115-gap-hides-replaced-top.md) | A gap without headers hides that the block below it was replaced | yes |
| [client-5116](client-5116-bridge-loses-reader-at-deep-fork.md) | A bridge's API cannot lead a reader over a fork below its old root | yes |
| [client-5117](client-5117-failed-sync-loses-lines.md) | A failed sync of the output lost ordered lines |  |
| [client-5118](client-5118-power-cut-spoils-next-line.md) | After a power cut the next line was glued to zeros |  |
| [client-5119](client-5119-dead-relay-stalls-search.md) | A dead relay held a deep reorganisation up for 10 s |  |
| [bridge-5200](bridge-5200-payment-twice-behind-proxy.md) | Behind the package's HAProxy, a payment was made twice |  |
| [bridge-5201](bridge-5201-notices-stay-at-spare.md) | Subscribers stayed at the spare bridge |  |
| [bridge-5202](bridge-5202-templates-push-out-a-block.md) | A burst of templates closed a `submitblock` |  |
| [bridge-5203](bridge-5203-payment-pushed-out.md) | A payment at the node was answered with "too many calls" |  |
| [bridge-5204](bridge-5204-fee-filter-unreported.md) | Beside bcoin, a fee filter was taken for 0 |  |
| [bridge-5205](bridge-5205-second-node-is-no-stranger.md) | A pool's second node made its secrets public |  |
| [bridge-5206](bridge-5206-stale-chain-info.md) | A lent `getblockchaininfo` had fields of any age |  |
| [bridge-5207](bridge-5207-coinbasetxn-dropped.md) | An instant template had a coinbase that its caller could not take |  |
| [bridge-5208](bridge-5208-clock-erases-report.md) | One block with a wrong clock erased the report |  |
| [bridge-5209](bridge-5209-changed-fees-unseen.md) | `prioritisetransaction` was late in instant templates, or never came |  |
| [bridge-5210](bridge-5210-cut-off-node-starves-beside-spare.md) | A cut-off node got no transactions if the spare had them |  |
| [bridge-5211](bridge-5211-invalid-branch-believed-at-start.md) | A bridge with no state first believed a node on an invalid branch |  |
| [bridge-5212](bridge-5212-height-watcher-stays.md) | Public-pool can stay on a withdrawn template for 60 s | yes |
| [bridge-5213](bridge-5213-getwork-gives-old-tip.md) | `getwork` gave old work after a notice |  |
| [bridge-5250](bridge-5250-abandoned-polls-refuse-work.md) | Abandoned `getworklp` polls kept a solved block out |  |
| [bridge-5251](bridge-5251-asking-again-froze-templates.md) | Asking again about a large mempool kept new transactions out of templates |  |
| [bridge-5252](bridge-5252-slow-uploads-hold-turns.md) | Slow uploads held every turn of the HTTP server |  |
| [bridge-5253](bridge-5253-slow-reader-cut-off.md) | An answer that was read slowly was cut off |  |
| [bridge-5254](bridge-5254-proof-of-another-witness.md) | One node's proof could publish another node's witness |  |
| [bridge-5255](bridge-5255-pools-block-given-up.md) | A pool's block that the node had failed on was given up |  |
| [bridge-5256](bridge-5256-late-sync-erases-the-rings-end.md) | A late sync erased the end of the ring in `mined` |  |
| [hidden-5300](hidden-5300-key-leaves-by-hidden-line.md) | The pool's key left by the hidden line |  |
| [hidden-5301](hidden-5301-public-traffic-takes-hidden-line.md) | Public traffic took the hidden line |  |
| [hidden-5302](hidden-5302-pools-ports-answer-there.md) | The pool's ports answered at the hidden address, and `--api` named it |  |
| [neighbour-5303](neighbour-5303-named-server-sees-both-families.md) | A pool showed a named TCP server both of its addresses |  |
| [hidden-5304](hidden-5304-outage-exposes.md) | A plain outage exposed the hidden address |  |
| [hidden-5305](hidden-5305-upload-exposes.md) | An upload that was getting on exposed another address |  |
| [hidden-5306](hidden-5306-stranger-or-invalid-block-exposes.md) | A wrong password, or an invalid block, exposed the hidden address |  |
| [hidden-5307](hidden-5307-killed-bridge-disowns-block.md) | A restarted bridge took the pool's block for another's |  |
| [hidden-5308](hidden-5308-spare-keeps-block-in.md) | With two bridges, the pool's block stayed in |  |
| [hidden-5350](hidden-5350-public-port-had-one-interface.md) | A hidden address took a pool's other links away |  |
| [hidden-5351](hidden-5351-absent-line-cuts-off-node.md) | An absent hidden line cut the bridge off from its node |  |
| [hidden-5352](hidden-5352-block-disowned-while-node-hangs.md) | A block with a right password stayed in while the node hung |  |
| [neighbour-5353](neighbour-5353-private-name-never-dialled.md) | A pool never dialled a name with only a private IPv6 address |  |
| [hidden-5354](hidden-5354-one-router-taken-for-two.md) | One router with two addresses was refused as two |  |
| [hidden-5355](hidden-5355-line-made-anew-carries-key.md) | A hidden line that was made anew carried the pool's key |  |
| [hidden-5356](hidden-5356-block-stays-at-cut-off-bridge.md) | A block stayed at a bridge that had just been cut off |  |
| [hidden-5357](hidden-5357-connection-needs-one-interface.md) | Beside a hidden address, a TCP connection needs one interface for both directions | yes |
| [client-5400](client-5400-gone-during-an-outage.md) | Blocks were called gone while the relay that keeps them rebooted |  |
| [client-5401](client-5401-late-blocks-stay-unconnected.md) | Blocks that came after their `gap` were never connected |  |
| [relay-5402](relay-5402-faint-liar-hides-faint-holder.md) | A faint liar kept a client `fresh` without a faint holder's block |  |
| [relay-5403](relay-5403-foreign-header-keeps-relays-behind.md) | A header of a harder chain kept every relay behind |  |
| [relay-5404](relay-5404-anything-counted-as-progress.md) | Anything counted as progress in a resync |  |
| [relay-5405](relay-5405-invalid-block-keeps-winner-out.md) | One invalid block kept the winning branch out |  |
| [relay-5406](relay-5406-bcoin-taken-for-behind.md) | Bcoin was taken for a node that is behind |  |
| [relay-5407](relay-5407-reorganisation-waits-a-second.md) | A reorganisation waited a second at each hop |  |
| [neighbour-5408](neighbour-5408-starving-client-turned-away.md) | A volunteer turned away a client whose relays brought no blocks |  |
| [client-5450](client-5450-late-blocks-below-the-start.md) | Late blocks undid a stream below its `--from` |  |
| [client-5451](client-5451-after-skips-late-blocks.md) | `--after` skipped the late blocks of a gap | yes |
| [bridge-5452](bridge-5452-notfound-without-the-header.md) | `notfound` while the only relay with older headers was down |  |
| [client-5453](client-5453-lone-keeper-gets-no-reprieve.md) | A keeper that its peers do not hear gets no reprieve | yes |
| [client-5454](client-5454-stream-waits-for-a-deleted-file.md) | An ordered stream waits for a deleted block file while a relay is dead | yes |
| [relay-5500](relay-5500-long-detour-aborts.md) | One datagram from a peer aborted a relay |  |
| [operator-5501](operator-5501-forget-verdicts-empties-running-relay.md) | `forget-verdicts` deleted a running relay's blocks |  |
| [operator-5502](operator-5502-drain-lets-last-needed-relay-stop.md) | `drain` said that a needed relay could be stopped |  |
| [client-5503](client-5503-tickets-outlast-a-stolen-key.md) | A stolen key's thief kept a node `fresh` after the key was changed |  |
| [client-5504](client-5504-stale-at-a-promotion.md) | A client was briefly `stale` if an edition overtook its relays' new keys |  |
| [client-5505](client-5505-uncached-without-end.md) | A relay that always said `uncached` kept a block out |  |
| [relay-5506](relay-5506-junk-receipts-hide-saved.md) | A peer's junk receipts kept a submitter from being told `saved` |  |
| [operator-5507](operator-5507-check-passes-dangling-link.md) | `check` passed a folder that was a link to nowhere |  |
| [operator-5508](operator-5508-roster-edit-hangs.md) | Roster commands hung if the file was in a running program's folder |  |
| [operator-5509](operator-5509-signer-is-a-relays-key.md) | A relay's key could be a signer |  |
| [deadline-5510](deadline-5510-false-promises.md) | Relays that promise a block and send nothing make it late | yes |
| [deadline-5511](deadline-5511-peers-take-the-port.md) | What peers ask for takes a relay's whole port | yes |
| [operator-5512](operator-5512-drain-counts-relay-without-validator.md) | `drain` counts a peer whose validator is down | yes |
| [operator-5513](operator-5513-lost-claims.md) | A pool's claim of its block can be lost | yes |
| [client-5514](client-5514-upgrade-keeps-thiefs-ticket.md) | An upgraded node keeps a ticket that a thief has read | yes |
| [test-5515](test-5515-block-before-the-new-subscription.md) | A bridge was once sent a whole block whose transactions it had |  |
| [client-5600](client-5600-two-liars-reject-slow-upload.md) | Two lying relays had a valid block called rejected during a slow upload | yes |
| [client-5601](client-5601-example-stops-below-first-block.md) | `examples/deposits.py` stopped for good at a reorganisation below its first block |  |
| [neighbour-5602](neighbour-5602-withheld-branch-never-passes.md) | A winning branch never got through a volunteer to external validators |  |
| [deadline-5603](deadline-5603-run-crawls-over-tcp.md) | A run of blocks crawled through a volunteer's TCP port |  |
| [deadline-5604](deadline-5604-liar-holds-upload-lease.md) | Relays that take a block and throw it away hold up its upload | yes |
| [operator-5700](operator-5700-thousands-point-read-as-decimal.md) | `tessera-plan` read 1.146 as about one |  |
| [operator-5701](operator-5701-stranger-takes-hosts-own-prefix.md) | A host's customer could take the host's own prefix |  |
| [operator-5702](operator-5702-paths-and-fronts.md) | A front's restart raised a hijack alert, and a dead front hid a hijack |  |
| [operator-5703](operator-5703-roster-change-hides-lost-prefix.md) | A new address in the roster made every address `unknown` |  |
| [operator-5704](operator-5704-report-omits-relay-without-block.md) | `report` gave P1 100% while a running relay lacked the blocks |  |
| [operator-5705](operator-5705-report-forgets-client-without-blocks.md) | `report` counted 32 of a stuck client's misses, and none once it stopped |  |
| [operator-5706](operator-5706-move-hides-incident.md) | A signed move early in a cut hid the incident |  |
| [deadline-5800](deadline-5800-overdue-requests-go-round.md) | Overdue requests go round the relays, and an overload takes long to end |  |
