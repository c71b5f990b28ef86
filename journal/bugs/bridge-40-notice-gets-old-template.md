# bridge-40: a notice of a new tip got pool software the old template

**Found by** a model tester, who read how DATUM asks for work.

**How it showed.** `hashblock` and `--on-header` come before the node has the block. Software that asked at once got the old template. DATUM then sleeps
for 250 ms, and ckpool waits for another notice, so the bridge could make a pool slower.

**Cause.** The bridge passed each call on without regard to what it had just announced.

**Fix.** `CallRouter` holds a call for a template until a node has the tip, for 4 s at most, and asks again if the answer is outdated all the same. It watches the
node's own tip meanwhile: waiting for its own `submitblock` would delay a pool whose node has the block from another peer.

**Test.** `Cases.pool_software_gets_work`. Without the fix, both ways of asking got the old template at the first block.
