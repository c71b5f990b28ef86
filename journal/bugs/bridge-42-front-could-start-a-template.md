# bridge-42: a stolen front could make a pool mine on a block that no relay had validated

**Found by** a model tester, by reading, before any release.

**How it showed.** `Validated` was only sealed, and a front has the secrets of the pools' sessions. Whoever held one could name any header with enough
work, such as that of a withheld or an invalid block, and the bridge handed out an instant template on it.

**Cause.** The early word was designed when a seal still meant the slow path.

**Fix.** The relay signs it, once for all pools.

**Test.** `EarlyWord.CountsOnlyWithARelaysSignature`.
