# deadline-1: a crowd makes admitted nodes late

**Found by** full-size runs of `scenarios/flood/`, repeated by a model tester. Rank 2. **One cause is fixed, and one is open.**

**How it shows.** Beside 15,000 or 30,000 newcomers, admitted nodes wait up to 12.2 s for a block, nearly all
of them nodes that reach one relay. [The order of service](../order-of-service.md) has the runs.

**Traced** by logging each request's place, lane and turn, in `scenarios/flood/tenth/` on a busy machine and in the simulator.
The guess that honest nodes run into debt was not borne out at that size: 2 of 115,000 requests were served a place back.

**Fixed: newcomers passed seniors.** Requests for an overtaken block could pass all nodes, with 0.6 s of the port at once and an
eighth of it afterwards. A crowd always has such requests. In `ambush-modest` it had a whole port for 0.7 s at the start of the second
and third blocks, which took 4.7 s against 4.0 s for the first. It also used up the allowance by which a senior mends a loss without
queueing again. Now juniors pass only juniors, on an allowance of their own. It costs juniors nothing that seniors did not
already take. `Overtaken.*` failed before and pass. The full-size scenarios have not been run with it. At a tenth, with a load of
about 100 on 32 cores, `crowd-first-large` held (4.7 s). `ambush-modest` missed (7.1 s), in a run whose relays took up to 3 s to hold a block.

**Open: elders with a choice stay at a relay that younger nodes need.** With blocks of 400 KB the first requests, which leave before
any queue is known, are most of a block. Relay 0 then serves its elders for 2 s like any relay, and only afterwards the nodes that
have no other, for 1.8 s. That takes 4.9 to 6.6 s with no crowd at all. With 1.5 MB later requests even it out: 3.9 to 4.3 s
beside 300 newcomers. Four seeds each of
`tessera-sim --crowd herd --clients 140 --captive 0.1 --block-time 2.3 --load 0.46 --newcomers 300`:

| Tried, and taken out again | Time-to-all, s |
|---|---|
| Nothing | 6.7 to 7.1 |
| Count seniors by the real size of the blocks | 4.9 to 5.3 |
| Tell elders of the queue of all whom the ports have time for | 5.2 to 8.6 |
| That with the queue's true length, and a client's first move made sooner | 4.9 to 5.4 |

Letting nodes with no choice go first was not built: a crowd would claim it against nodes that reach two relays.

**Test.** `Crowds.NewcomersMakeNoAdmittedNodeLate`, expected to fail.
