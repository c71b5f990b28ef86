# Filling instant templates

**The problem.** An [instant template](instant-templates.md) was empty. DATUM kept it for 42 s, so three in four of its blocks had no fees. An invalid template costs a whole block.

All figures are of real time. Unless they name the idle machine, they are from three cores of a machine whose load was 55 to 90 on 32.

## Decisions

None of the losing options was built.

| Question | Chosen | Other options, and why not |
|---|---|---|
| The source | The node's mempool, three blocks deep | In a model the last template recovers 6 to 10% of the next one's fees, a forecast's depth 52 to 54%, and two blocks 84 to 92%. The node has not judged a forecast. |
| How it is read | A bare list every 100 ms, and each new transaction once, on a thread of its own | The verbose list of a full mempool has over 100 MB. Announcements tell of no removal, and need a peer. |
| The fee | `fees.base`, or else from the coins | bcoin's `fee` includes `prioritisetransaction`, and the block then overpays. |
| Locks and maturity | The node's word at an ancestor, since heights and median times only rise | Bitcoin Core would need a call for each input. Where coins are read for the fee, their age is checked too. |
| A reorganisation | Empty until the node is read again | To undo a block needs the coins that it spent. |
| Signature operations | An upper bound from the transaction alone | The exact count needs the coins' scripts. |
| Room for the coinbase | 1/32 of each limit | The node's heaviest template would follow `blockmaxweight`, but is near zero after a quiet start. |
| A body that is late | Wait up to 0.5 s | An empty template at once costs DATUM as much as a wait of 2 s. |
| Several nodes | That which takes the caller's password | One password would open another node's private transactions. |

## Validity

bcoin accepted a block on each of 1,000 templates: `Cases.instant_templates_are_valid` with `COUNT=250` and the seeds 1001 to 1004, and after later changes with 2001 to 2004, 3001 to 3004 and 5001 to 5004. Each time 60 were empty, each after a reorganisation that the bridge could not read. A first run stopped because the test's own rival had too many signature operations. CI plays 16, and 8 more with `UPSETS=1`: replaced transactions, and restarts of the bridge and the node. With `COUNT=50` and the seeds 6001 to 6003, bcoin accepted all 150 of those.

`tests/mutations/templates` takes out 19 safeguards in turn, and bcoin rejected a block each time. In a second run under load, the one for a trailing mempool went unnoticed, probably because the bridge had not yet read that mempool. The test now waits for that, and caught it 3 of 3 times. At 8bd32a72 all 19 were caught again. No real mempool here held a locked, immature or replaced transaction, so the test adds those to the node's list. The limit on bytes and the rules before segwit have unit tests only. Bitcoin Core was not run.

The bound on signature operations reads a public key as a script. Of 3,000 keys the mean was 1.7 where 1 is true, and 3.5% counted over 10. So a block's worth of spends by one such key would be cut to about 3,900.

## Fees

`bench/pools/run instant_templates fees`, with bcoin and 20 blocks. The first two rows have the seeds 1 and 2, and the others 1.

| Demand | Interval | Of the fees in the node's next template | Of those that had come when the rival was found |
|---|---|---|---|
| 0.8 | 30 s | 85.1%, 90.5% | 99.8%, 99.6% |
| 1.3 | 30 s | 91.1%, 93.9% | 99.9%, 99.4% |
| 0.8 | 10 s | 75.7% (73.4% when read every 200 ms) | 97.0% |
| 1.3 | 10 s | 85.1% | 100.6% |

At 5394c0ea and with the seed 1, the first two rows had 88.8% and 93.0%. What is missing comes while the node validates, so a slower node lowers the share.

## Delay: within 25 ms at 1.5 MB, and at 4 only in the median

`bench/pools/run instant_templates delay`, from the notice to the last byte of a long poll. The relays have an external validator, and the block of 4 MB has 11,800 transactions.

| Later than an empty one, ms | Median of 15 blocks | Worst | Over 25 |
|---|---|---|---|
| 1.5 MB, busy machine at real-time priority | 10.4 | 18.9 | 0 |
| 4 MB, the same | **25.5** | 51.6 | 8 |

The steps at 4 MB are from traced runs of 5 to 11 blocks, at several priorities. Those in the bridge are of processor time. The floor is an estimate from the copies, hashes and syncs that each needs.

| Step | Before | After | Floor | Change |
|---|---|---|---|---|
| From the verdict to the announcement | 23 | 7 to 11 | 3 | The relay writes the body while the validator judges it. |
| | | About 3 less | | Above 2 MB it writes no [candidate](../src/relay/slowpath/mesh/candidate.h) after the verdict, and takes a second small sync. The whole went from 27.2 to 23.9, in one run each. |
| The client's rebuild | 10 | 10 | 5 | None |
| Striking out | 2.4 | About 1, not traced | 0.5 | The node's own tip is struck out while the body is awaited. |
| Choosing | 2.3 | 0.6 | 0.3 | What it reads lies in one array. |
| 9.9 MB of text | 4.5 | 2.8 | 2 | Prefetching |
| The commitment | 1.7 | 0.1 | 0 | It is hashed beside the text. |
| The node's copy, made before the reply | 2.8 | 0.2 | 0 | It waits 25 ms while the tip is lent. |
| The socket | 4.5 to 9 | The same | 3.5 | None |

The client also rebuilds from the mempool that is read for templates. With `--shown 0.5` at 1.5 MB, that took the median from 16.7 to 12.5, and the worst of 11 blocks from 440 to 37.

**Wrong guesses.**

- An idle machine gave 18 to 21 at 4 MB and 7 to 8 at 1.5, half-way through these changes. But its empty templates took 14 to 16 at 4 MB, most likely waiting for the stand-in's word on the password, and the filled ones 30 to 37. The benchmark now uses `--rpc-credentials`, and an empty one takes 1.
- Neither page faults nor the mempool's reader showed in a profile. The slow blocks lost their time in the relay's sync, or waiting for one of three cores.

### On the idle machine

It is an EPYC with 32 cores and no AVX-512. Each figure is from a traced run of 15 blocks, and each try ran by turns with the code as it stands. **The target is missed at 4 MB, and no try was kept.**

| Later than an empty one, ms | Medians | Worst of each run |
|---|---|---|
| 4 MB, as it stands | 20.8, 20.5, 21.3 | **27.4, 28.3, 27.5** |
| The first try | 21.7, 22.1, 21.8 | 31.6, 30.0, 27.5 |
| 4 MB, as it stands, later | 19.6, 24.3, 23.1 | **26.6, 37.2, 29.7**; 14 of 45 blocks were over 25 |
| The second try | 21.6, 22.3, 27.2 | 30.6, 27.2, 67.0 |
| 1.5 MB, the second try only | 8.9, 9.3, 12.9 | 15.2, 15.1, 30.1 |

In the second try's last run the host withheld 1.4 s of processor time, and in the others under 0.3.

| Step at 4 MB, as it stands | ms | Floor | What bounds it |
|---|---|---|---|
| From the verdict to a whole sketch | 3.2 | 2 | Two syncs, three processes |
| Matching it with the mempool | 2.5 | 1.5 | A SipHash for each transaction, also those of the last three blocks |
| Copying, parsing and comparing with the guesses | 3.3 | 2 | 20 MB of cold memory |
| Two trees | 2.1 | 2 | 71,000 compressions of SHA-256 |
| Striking out and choosing | 1.5 | 0.8 | Cold tables |
| The text | 2.4 | 2 | 10 MB read and written |
| The socket | 5.2 | 3.5 | Two copies of 10 MB |
| Changes of thread, and waits for a core | About 2 | 0 | |

The floors are estimates, and add up to 14 on one core. Nothing is hashed or made into hexadecimal twice. The slow blocks lose 1 to 4 ms at each of several steps, probably to the other programs on that host.

| Try | Change | Its own step, ms |
|---|---|---|
| First | The server's thread makes the text in pieces, as it sends them | Text and socket took 8.1, beside 7.6. |
| First | [The second tree on a helper](pool-to-pool-cores-second-tree.patch) | 1.5 to 2.0, beside 2.0 to 2.6 |
| Second | [Helpers make the pieces](filled-templates-pieces.patch) | 7.5, beside 7.6, and choosing took 0.5 more. The sender's processor time rose from 2.8 to 5. Why was not traced. |
| Second | [Short ids at the verdict](filled-templates-short-ids.patch) | Matching took 1.4, beside 2.5, but the announcement was read 0.4 later. With slower syncs it should keep its gain. |
| Neither | [Prefetching in three stages](filled-templates-prefetch.patch) | The busy machine, timed alone with cold caches: 2.2 to 2.4, beside 2.3 to 2.7. Freeing took 0.1 more. |

The wrong guess was that the steps would overlap if they had threads. The table's first four steps, half of the whole, go only if the pool has the body before the verdict. A relay would then send pools a block that it may yet reject, which P5 forbids as it is worded. To push at the verdict would hide only the syncs.

## Real pool software

Each ran on bcoin with the file in `packaging/pools/`, in a namespace with only loopback, and had one line changed to take regtest's shares. The node was kept from each block until the miner had work. Times are from starting `submit` or sending the share, over five blocks of 200 to 300 transactions. bcoin accepted every block that was mined on an instant job.

| | Work with transactions on a rival's block, ms | On its own | With the first of two bridges frozen: rival's, own |
|---|---|---|---|
| ckpool 1.9.2 (c7f288b1) | 39 to 51 | 22 to 37 | 1,307, 1,181 |
| DATUM (64add01) | 59 to 83 | 51 to 62 | 1,248, 1,170 |
| public-pool (96a9202) | 87 to 123 | 59 to 120 | 1,419, 1,357 (polling; a first run was cut off at 75 s) |

ckpool subscribes to every topic, and logs three errors for each block.

## Next steps

1. Let pools fetch a body while the relay still validates it. That would take the sync and the rebuild, half of the delay or more, off the way. Until then a slow disk at the relay adds its sync, and above 2 MB with an external validator two. It needs a second kind of download in the client, and an exception to P5.
2. Run all of it against Bitcoin Core, and the real pool software again.
