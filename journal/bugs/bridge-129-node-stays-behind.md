# bridge-129: a node behind `--node-rpc` stayed behind until the next block, or for good

**Fixed.** **Found by** two model testers apart. The hole was a listed limit.

**How it showed.** A bcoin that restarted without its last block still lacked it after 30 s. So did a stand-in after a passing error, and
one that had only the header of a block below others.

**Cause.** Only a new block drove `NodeFeed`, and it believed that a block once taken was kept.

**Fix.** Each node's tip is compared with the relays' every second. One that stays behind is given the blocks above its fork again, whatever
it says that it has, with a backoff of up to 30 s.

**Cost.** A tip that a node refuses is offered again every 30 s.

**Test.** `Cases.node_rpc_stays_behind`. Bitcoin Core is played by a stand-in.
