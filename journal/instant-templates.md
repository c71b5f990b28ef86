# Instant templates

**The problem.** With bcoin, a bridge had a rival's block after 50 to 80 ms, and its pool had work after 1.7 to 2.1 s, because the node validated the block again.
That is 6% of a 30 s interval. [pool-to-pool.md](pool-to-pool.md) has the figures since.

## How pool software asks

Read in their sources, and not run. `Cases.pool_software_gets_work` plays each pattern.

| Software | Asks | A second template on the same block |
|---|---|---|
| ckpool | On any `hashblock`, or when its poll for the best hash changes | Taken on a second `hashblock`, and otherwise at its periodic update |
| DATUM | On a notice, or when its poll changes. If it then gets the old template, it sleeps 250 ms. | Dropped after a notice, which also restarts the timer of its periodic update |
| NOMP | Polls for templates, or asks on a notice that names another block | Dropped until its rebroadcast |

So the second notice of one tip goes only by ZeroMQ. A second run of `--on-header` would put off DATUM's full template. It repeats the newest hash, also when a template is
called off: publishing the node's lower tip would break P6 for other subscribers, and ckpool does not read the hash.

DATUM's call cannot be told from any other plain one, so it gets the empty template too, and keeps that until its periodic update. The manual says so.

## Decisions

None of the losing options was built.

| Question | Chosen | Other options, and why not |
|---|---|---|
| Where the fields come from | The node's last template, checked against the chain's rules | The roster alone knows no version bits, limits or extensions. A template of the bridge's own for each tip doubles the node's work just when the pool waits for it. |
| A field that is not understood | No instant template | Copying it could repeat a payment or a commitment that belongs to another height. |
| A retarget | Computed, unless a binding soft fork is being voted on | Waiting at each costs little, but the relays enforce the same rule, so the bridge is sure. |
| From when | The announcement | Waiting for the body costs 3 ms on loopback, and a round trip if transactions are missing. The limit of 5 s covers a body that never comes. |
| How far | The node's own tip must be the parent | A parent that was only handed over may still be refused, and two blocks would then rest on a relay's word. |
| How the node's tip is known | Its verdicts, and `getbestblockhash` every 20 ms while miners wait | Verdicts alone miss a block from another peer. A long poll of the bridge's own costs the node a template. |
| The long poll's id | The hash backwards, in bcoin's length | The node's own form would hang a poll that falls back to the node until the next block. |

bcoin answers "rejected: duplicate" both for a block that it has discarded and for one that it is about to validate. A second call waits for that validation, so the
bridge asks twice before it calls a template off.

## What is shown

`Cases.stratum_mines_on_instant_template` pauses bcoin, and has a stratum server and a miner find a block on the bridge's template: before segwit, after it, and at a
retarget. Two relays and two bcoin nodes accept each block, and every field but the times and the id equals that of bcoin's own template. The server and the miner are the test's own.
Bitcoin Core was not run.

A model tester ran 459 blocks with uneven times and 61 different targets through two sites of one key. One site had two bcoin nodes, which were paused and killed at random.
Each site lent 412 tips, no call failed, and no answer went backwards. Every instant template equalled a third bcoin's own, but for one: where a vote began, it did not yet signal. That block is valid.

The templates have since been [filled](filled-templates.md), which outdates what this entry says of empty ones.
