# deadline-1: a crowd makes admitted nodes late

**Found by** full-size runs of `scenarios/flood/`, repeated by a model tester. Rank 2. **Fixed in the simulator.**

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

**Three more causes,** traced by what relay 0 sent to whom in
`tessera-sim --crowd herd --clients 140 --captive 0.1 --block-time 2.3 --load 0.46 --newcomers 300`, which took 6.7 to 7.1 s:

| Cause | Fix |
|---|---|
| Relays went on pushing the block to peers that held it. | See [deadline-2](deadline-2-corrupt-servers.md). |
| Juniors go by arrival while they fit in 0.5 s. As that queue drained, ever younger cohorts fitted, and newcomers took 0.6 s from nodes that had waited 3 s. Seniors had the same rule. | A request that has waited that long is passed by nobody younger. With these two, four seeds took 5.2 to 6.8 s. |
| Relay 0 served its elders for 2.2 s like any relay, and only then the nodes that have no other, for 1.8 s. Seniors are counted for blocks of 1.5 MB, so with 400 KB most elders were juniors, who were told only of their own short wait. | All for whom the ports have time are told of their whole queue, up to 2.5 s. With a limit of 1.5 s two seeds of four were late. |

**Cost.** In such a queue, a reply that is lost whole is asked for again up to 1.1 s later than before.

**Tried, and taken out again.** Counting seniors by the blocks' real size gave 5.0 and 5.3 s. Letting no newcomer's overtaken block pass an older junior
starves the youngest of an honest herd (`BusyPort.StarvesNobody`). Letting nodes with no choice go first was not built: a crowd would claim it against nodes that reach two relays.

**At full size in virtual time** both ambushes hold: see [the runs](../many-clients.md#crowds-at-full-size).
With seeds 7401 to 7403, `ambush-after-restart` took 3.9 s each time, and `ambush-modest` 3.5, 7.2 and 4.1 s. No node with only one relay was late.
The one late node had [another cause](deadline-50-repeats-left-standing.md).

**Tests.** `Crowds.NewcomersMakeNoAdmittedNodeLate` and `Serving.AJuniorWhoHasWaitedHalfASecondIsPassedByNoNewcomer`.
