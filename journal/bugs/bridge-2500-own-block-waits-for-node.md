# bridge-2500: rivals mined on a pool's block before the pool did

- **Found by:** a model tester, with ckpool on bcoin: rivals had work after 0.11 s, and the pool after 3.9 s.
- **Cause:** `submitblock` waited up to 4 s for the node even after `saved`, and `preciousblock` then waited for the loan's end. ckpool makes one call at a time.
- **Fix:** A saved block is answered as soon as the bridge lends it to that caller. `preciousblock` of the lent tip is answered at once, and reaches the node when the loan has ended.
- **Not chosen:** To answer at `saved` alone. A receipt can come before the announcement, and software that asks at once would get the old template.
- **Also:** `getmininginfo`, `getblockchaininfo` and `getblockhash` waited for the node, so public-pool gained nothing. They now tell of the lent tip.
- **Test:** `Cases.own_block_work_waits_for_node`. With a node of 3 s, work came 0.01 s after the notice (real time, one run).
