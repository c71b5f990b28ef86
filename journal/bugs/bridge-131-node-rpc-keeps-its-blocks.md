# bridge-131: with `--node-rpc` alone, the node's blocks never reached the relays

**Fixed.** **Found by** a model tester, who read the code. Another found the gaps of the first fix.

**How it showed.** A bcoin had a longer branch than the relays, and they still lacked it after 20 s. Relays that had lost 21 blocks with
their only holder did not get them back.

**Cause.** A pool's block is offered for a minute. After that, only a node that was a peer was asked for it again.

**Fix.** While no node's block is under way, `RpcCollector` compares the best node's chain with what the relays say that they hold, and
submits what they lack, for forks of up to 100 blocks. The first fix compared it with the bridge's own chain, and rested while any node was
a peer.

**Cost.** The bridge also calls `getblockhash` and `getblock`.

**Test.** `Cases.node_rpc_keeps_its_blocks`, `Cases.node_rpc_never_refills`.
