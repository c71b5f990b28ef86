# bridge-121: a pool that asks only at a notice was left on an old tip

**Fixed.** **Found by** a model tester.

**How it showed.** A node took 6.5 s over a block. The pool got the old template, and no notice came when the node had the block. The first
call after a bridge's start did not wait for the node at all.

**Cause.** Only the end of a loan repeated a notice. Waiting began only once a template had passed through.

**Fix.** `Reminder` compares what the pool was given since the last notice with the nodes' best tip, and has `hashblock` and `--on-header`
repeated. That covers a node that is late, down at the notice, or ahead of the relays. A bridge with `--rpc` waits from its start. The
notice repeats the relays' last tip, so that none names a block that no relay has validated.

**Cost.** Subscribers and the hook of a bridge with `--rpc` can hear of one tip twice. A single node is asked for its tip every second, as
several were.

**Test.** `Reminders.*`, `Cases.pool_is_told_of_nodes_tip`, `Cases.first_template_after_restart_is_old`.
