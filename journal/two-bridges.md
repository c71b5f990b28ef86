# Two bridges behind one address

**The problem.** DATUM and public-pool take one address. With its bridge killed DATUM lost a found block, and with its bridge frozen ckpool had no work for 100 s.

`packaging/pools/haproxy.cfg` has two tiers. The inner one checks the bridges, and ends every call at one that fails. The outer one holds each call, and repeats it when that happens.

| Other option (none built) | Why not |
|---|---|
| One tier | A call that a failed check ends is not repeated, so a block at a frozen bridge is lost. |
| A timeout on each call | A long poll has none, and `submitblock` may rightly take 4 s. |
| nginx | Its free edition has no active checks. |
| Prefer the bridge that is `fresh` | In a hijack neither may be, and both still pass the node's work on. |

With a block of 3 MB submitted at the moment of the failure, work on it came after 0.73 s (killed) and 1.37 s (frozen), in real time on busy cores. `Cases.one_of_two_bridges_fails` requires 2 s, and passed 10 of 10 each way.

Five at a time on three cores, a frozen bridge took 1.1 to 1.64 s, which left too little slack. Checks now come every 100 ms and wait 300, not 200 and 400, and ten such runs took 0.95 to 1.4 s. The price is that a bridge which stalls for 0.7 s, and not 1 s, loses the pool to its spare.

**Each bridge has its own patience.** To move to the spare costs little, and to move to the node costs the relays. So a check now waits 200 ms, and the first bridge may fail two and the spare four. By turns, five at a time on three busy cores, 30 runs with a frozen bridge took 0.84 to 1.11 s before and 0.69 to 1.04 s after, and the median fell by 0.2 s. The first bridge now loses the pool by a stall of 0.5 s, and the spare by 1.1 s. With the first dead and the spare frozen, the node gave work after 1.3 s. Syncs were suspected of the rest, wrongly: with each 1 s longer, no variant was slower. The rest is the wait for a core.

**A spare had no template to lend from,** so with a busy node the pool had no work until that was done: 10 s and more in the case's `BUSY=1`. To ask at the failover is too late, since a node that validates does not answer. So a bridge that has served nobody for a minute asks with its own password, on the usual terms. Work then came after 0.8 s. That also serves a restarted bridge, and should serve one whose first node has failed, which no test has.

**A model tester found three faults in the first version.**

- The rule for repeating matched anywhere in the body, so a payment with the comment "getblock" was made twice. It now reads the method.
- Each call takes two connections. With 100 long polls the limit left none for the second, and a block was lost. The limit is now on the outer tier. Those polls cost HAProxy 840 MB.
- The watchdog opened a socket for each sign of life, so the bridge ended when descriptors ran out for a moment, and waited when systemd did not read.

**Limits.** A ZeroMQ notice during the change is lost, so the software must also poll. A pool with another password than the bridge's, or other terms, has no instant template at the spare until that has passed on one of the node's. `--rpc-credentials` avoids the first. The watchdog was tried against a stand-in for systemd, and does not cover the HTTP server's thread.
