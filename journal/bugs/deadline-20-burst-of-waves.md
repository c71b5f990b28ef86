# deadline-20: blocks on each other's heels make a serving port send too much at once

**Found by** `Crowds.ThreeHerdsAtOnceWithNeighboursKeepEveryPromise`, once the fix of [deadline-2](deadline-2-corrupt-servers.md) made its blocks come sooner. Rank 4.

**How it shows.** A server sent 279 small datagrams beyond its rate, where the simulator allows 250. No block is late.

**Cause.** It finished three blocks within 0.3 s, and told each of its 66 watchers of each.

**Fix.** After a wave to 32 watchers or more, that of a tip which is no longer the best waits for up to 1 s.

**Cost.** Watchers learn that much later that this server has the whole of such a block.

**The rest.** `tessera-sim --crowd herd --serving 0.3 --load 10` still needed 279 with seed 18, since every owner answered each request for its stripe and the
nearest owners had most askers. [Lanes](../lanes.md) need no request, and even out the servers' loads.

**Tests.** That test, and `Crowds.ThreeHerdsAtOnceKeepTheBusiestServerWithinItsBound`.
