# bridge-131: with `--node-rpc` alone, the node's blocks never reached the relays

**Fixed.** **Found by** a model tester, who read the code.

**How it showed.** A bcoin had a longer branch than the relays, and they still lacked it after 20 s.

**Cause.** A pool's block is offered for a minute. After a longer cut, only a node that was a peer was asked for it again.

**Fix.** While no node is a peer, `RpcCollector` compares the best node's chain with the relays', and submits what they lack, for forks of
up to 100 blocks.

**Test.** `Cases.node_rpc_keeps_its_blocks`.
