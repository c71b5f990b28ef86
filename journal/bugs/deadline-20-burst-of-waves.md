# deadline-20: blocks on each other's heels make a serving port send too much at once

**Found by** `Crowds.ThreeHerdsAtOnceWithNeighboursKeepEveryPromise`, once the fix of [deadline-2](deadline-2-corrupt-servers.md) made its blocks come sooner. Rank 4. **Open** in part.

**How it shows.** A server sent 279 small datagrams beyond its rate, where the simulator allows 250. No block is late.

**Cause.** It finished three blocks within 0.3 s, and told each of its 66 watchers of each.

**Fix.** After a wave to 32 watchers or more, that of a tip which is no longer the best waits for up to 1 s.

**Cost.** Watchers learn that much later that this server has the whole of such a block.

**What is left.** `tessera-sim --crowd herd --serving 0.3 --load 10` keeps the bound with seeds 17, 19 and 20. Seed 18 needs 279, where it needed 323 before either fix.
Its last datagram answers a request.

**Tests.** That test, and `Crowds.ThreeHerdsAtOnceKeepTheBusiestServerWithinItsBound`, which is expected to fail.
