# operator-161: two relays with one key both ran on

**Found by** a model tester.

**How it showed.** A copy that started while the relay was down was never refused. Two machines with the same mesh
address did not notice each other.

**Cause.** Only the younger of two ended, and only if it was the one that asked. Nobody asked at an address of its own.

**Fix.** An asker also ends if a twin answers at all of the relay's addresses. The question and its answer also travel
by way of the peers, which send them to the roster's address. A twin that no peer reaches cannot be told, and stays
silent by the restart rule.

**Cost.** A new message on the mesh, to each peer every 10 s, which older relays drop.

**Test.** `Cases.twin_outlasts_restart`, with its variant.
