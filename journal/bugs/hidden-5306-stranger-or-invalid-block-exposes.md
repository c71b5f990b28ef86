# hidden-5306: a wrong password, or an invalid block, exposed the hidden address

- **Found by:** a model tester. The invalid block was its lead, and showed when it was tried.
- **How it showed:** In a hijack, a local caller whose password the node refuses submitted a block on nothing known, and the address was exposed. So it was by a block of the pool's that its node had called invalid.
- **Cause:** Whatever came to `--rpc` was the pool's. On loopback `submitblock` needs no password, since it reaches the node with the bridge's.
- **Fix:** Beside a hidden address a block is the pool's if its caller has the bridge's password, or one that a node has taken in the last 2 minutes, or takes now. Any other block still goes by the public address. The nodes' refusal ends the claim.
- **Wrong guess:** To ask the node for each block. It is busy with that very block, or may hang, which is when the bridge matters most.
- **Cost:** Pool software that submits with no password, or a wrong one, has its blocks kept in during a hijack. A node that takes over 1 s to refuse a block is too late: to wait for it would let a hung node keep blocks in.
  With neither `--node-rpc` nor `--rpc-credentials` there is no password to check.
- **Test:** `Cases.wrong_password_exposes_hidden_address`, also with `--trust`, `--invalid` and `--hung`.
