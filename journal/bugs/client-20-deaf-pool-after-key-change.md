# client-20: after a relay's key change, a pool that hears nothing cannot get its block out

**Found by** a model tester. A pool with the roster of step 2 started while the relays' answers were dropped, and reached no
relay that had done step 4.

**Cause.** It moved to the session for a relay's next key only on an answer. Blind pushes used the first session alone.

**Fix.** Each blind round goes in the usual sessions first, and then in those for the relays' other keys.

**Cost.** While the roster lists next keys, a blind round has up to twice the bytes. Transactions that are sent ahead
still use one session; the block's push does not depend on them.

**Test.** `Cases.deaf_pool_after_key_change`, also with `--bridge`.
