# bridge-25: false service bits before the first tip

Rank 3. **Found by** a model tester.

**How it showed.** With relays that keep 300 blocks, a node that connected as the bridge started was not told `NODE_NETWORK_LIMITED`.

**Cause.** The relays' blocks were counted up to the bridge's own tip, which was still its root.

**Fix.** They are counted up to the highest that a relay has announced.

**Test.** `Cases.service_bits_before_first_tip`, which failed before.
