# Filling instant templates

**The problem.** An [instant template](instant-templates.md) was empty. DATUM kept it for 42 s, so three in four of its blocks had no fees. An invalid template costs a whole block.

All figures are of real time, on three cores of a machine whose load was 55 to 90 on 32.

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

bcoin accepted a block on each of 1,000 templates: `Cases.instant_templates_are_valid` with `COUNT=250` and the seeds 1001 to 1004. They had 14,882 transactions, and 60 were empty, each after a reorganisation that the bridge could not read. A first run stopped because the test's own rival had too many signature operations. The rereading of ranks and the period of 100 ms came after those runs. CI plays 16.

`tests/mutations/templates` takes out 18 safeguards in turn, and bcoin rejected a block each time. No real mempool here held a locked or immature transaction, so the test adds those to the node's list. The limit on bytes and the rules before segwit have unit tests only. Bitcoin Core was not run.

## Fees

`bench/pools/run instant_templates fees`, with bcoin, 20 blocks and one seed:

| Demand | Interval | Of the fees in the node's next template | Of those that had come when the rival was found |
|---|---|---|---|
| 0.8 | 30 s | 85.1% | 99.8% |
| 1.3 | 30 s | 91.1% | 99.9% |
| 0.8 | 10 s | 75.7% (73.4% when read every 200 ms) | 97.0% |
| 1.3 | 10 s | 85.1% | 100.6% |

What is missing comes while the node validates, so a slower node lowers the share.

## Delay: the target of 25 ms is missed

`bench/pools/run instant_templates delay`, from the notice to the last byte of a long poll. Each figure is a run's median in ms, of 3 to 7 blocks.

| Block | Filled | Empty |
|---|---|---|
| 1.5 MB | 36.7, 31.6 | 3.7, 3.0 |
| 4 MB | 80.6, 68.8 | 1.4, 11.8 |

At 4 MB the body comes 20 to 50 ms after the notice, since a relay gives it only after its sync. The other 28 to 42 ms are filling and moving 9.5 MB of text, beside two stand-in nodes that read the block on the same cores. Memory that is touched beforehand showed no gain in this noise (66.5 before). An idle machine was not measured.

## Real pool software

Each ran on bcoin with the file in `packaging/pools/`, in a namespace with only loopback, and had one line changed to take regtest's shares. The node was kept from each block until the miner had work. Times are from starting `submit` or sending the share, over five blocks of 200 to 300 transactions. bcoin accepted every block that was mined on an instant job.

| | Work with transactions on a rival's block, ms | On its own | With the first of two bridges frozen: rival's, own |
|---|---|---|---|
| ckpool 1.9.2 (c7f288b1) | 39 to 51 | 22 to 37 | 1,307, 1,181 |
| DATUM (64add01) | 59 to 83 | 51 to 62 | 1,248, 1,170 |
| public-pool (96a9202) | 87 to 123 | 59 to 120 | 1,419, 1,357 (polling; a first run was cut off at 75 s) |

ckpool subscribes to every topic, and logs three errors for each block.

## Next steps

1. Measure the delay on an idle machine. Then let a relay give pools the body before its sync, and send the template before the node's copy of the block is made.
2. Keep a caller's loans when its node fails and a spare is up. It now needs one template from the spare first.
3. A model tester saw a call that had waited 4 s for a second new tip get the node's template below the lent one. It is older than this work, and has no test.
4. Run all of it against Bitcoin Core.
