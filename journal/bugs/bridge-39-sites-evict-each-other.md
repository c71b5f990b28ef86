# bridge-39: bridges that shared a pool's key lost their pushes

**Found by** a model tester, who ran ten bridges with one key.

**How it showed.** The last of them learnt each tip 0.2 to 0.9 s late, by its polls, and still said `served as: pool`.

**Cause.** A relay hashed a pool's addresses into 16 places. Ten sites collide with a chance of 97%, and each renewal then evicted the other site.

**Fix.** A subscriber is the key and the exact address. A key has 64, and the one that was renewed longest ago makes way.

**Test.** `Cases.shared_key_sites_lose_pushes`. Without the fix, each relay pushed to 12 of its 20 sites.
