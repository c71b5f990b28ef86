# bridge-1102: after a notice, `getmininginfo` gave the old height

- **Found by:** a model tester, with public-pool, which missed 3 of 20 blocks on a calm network.
- **Cause:** A notice comes before the node has the block, and only `getblocktemplate` waited for it. Only a template counted as a reason to repeat a notice, and `rawblock` was never repeated.
- **Fix:** Every call that depends on the tip waits, for the same 4 s. An answer from a node that is still behind has all topics repeated when it has caught up. With instant templates, `getblockcount` gives the lent tip.
- **Not chosen:** To hold `rawblock` until the node has the block. That would take the gain from everyone who reads the body.
- **Limit:** `getmininginfo` waits for the node even with instant templates, so such software gains nothing from them.
- **Test:** `Cases.rawblock_leaves_pool_on_old_tip`, whose three forms failed before.
