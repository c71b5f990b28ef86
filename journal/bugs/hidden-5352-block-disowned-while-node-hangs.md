# hidden-5352: a block with a right password stayed in while the node hung

- **Found by:** a model tester.
- **How it showed:** In a hijack, a spare or a restarted bridge said `kept_in` of the pool's block.
- **Cause:** Since [hidden-5306](hidden-5306-stranger-or-invalid-block-exposes.md) a password counted only if a node had taken it in this run's last 2 minutes. A node's silence counted as a denial.
- **Fix:** If no node can say, and none has denied the password, the caller's block is the pool's if it is on or beside the tip, with work like the tip's.
- **Not chosen:** To keep the passwords' hashes in the state. That does nothing for a spare, which has seen no call.
- **Cost:** Such a block waits up to 2 s for each silent node. While all are silent, a local caller with a wrong password can expose the address with a newly mined block, unless the bridge has `--rpc-credentials`.
- **Test:** `Cases.spare_disowns_block_while_node_is_down`, also with `--restart` and `--stranger`.
