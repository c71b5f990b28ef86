# Charging the mesh's upkeep to the port

**The problem.** After [a change to polls](crowded-polls.md), `Crowds.NewcomersMakeNoAdmittedNodeLate` had its last node at 5.13 s. Before it
had been 4.97 s, so the test had no slack, and the guesses (spared notices, more polls) were wrong.

The late nodes are those that reach only relay 0. They are served last there, and the late one had nearly all of its block after about 4.5 s. It then
had to ask for five datagrams again, which the relay's own port had dropped. That port's rate is known exactly, yet it dropped 1% of all data, steadily.
Heartbeats, usage reports and tallies left by it uncharged. So its queue of 100 ms stood full, which lengthened every round trip. The
[loss feedback](loss-feedback.md) aims at 2%, and saw nothing wrong.

All figures are of virtual time, from `tessera-sim --crowd` with the options of that test.

| | Last node, seeds 0 to 3, s |
|---|---|
| Before the change to polls | 4.97, 4.84, 4.74, 4.91 |
| After it | 5.13, 4.74, 4.82, 4.82 |
| **a**: elders are told of a queue of up to 4.5 s, not 2.5 | 5.18, 4.88, 4.56, 4.86 |
| Timely juniors share the seniors' queue | 4.98, 5.14, 5.21, 4.99 |
| A queued request moves to a relay that is 1.25 times as quick, not twice | 4.69, 4.69, 4.93, 4.85 |
| To any quicker one | 4.75, 4.49, 5.00, 5.03 |
| That and **a** | 12.65, 4.54, 5.00, 4.59 |
| **Chosen:** upkeep is charged | 4.68, 4.42, 4.42, 4.47 |

The losers try to move nodes that have a choice off relay 0, and are in [a patch](upkeep-on-the-port.patch). With upkeep charged, seed 0's ports
drop nothing, where they dropped 3,500 datagrams of data, and its clients send 17% fewer requests.

**The bound.** Upkeep is charged up to an eighth of the rate. After a deep cut it can exceed the whole rate, and data would never get a turn.
Gossip is still not charged, for the reason in the loss feedback's entry, and still overflows a full port.

**Other crowds.** *Overload* (seeds 4 to 7; its test asks 60%) has a goodput of 66, 65, 64 and 63%. *Hijack's end* gains nothing: over seeds 18 to 29
it has 88 to 92% before the change to polls, and 89 to 92% now. Its test asks 90% of seed 18, which has 91%. In that run the ports are full for all but
0.2 s at the start and 0.35 s at the end, of 8.7 s, and 2.6% of the data is lost or sent twice, mostly as a withdrawal crosses a reply. Asking a gain of 0.5 s of a
move, not 0.2, gave 0.09 s over eight seeds. That is about their noise, so it was not kept.

**Tests.** `SmallCrowd.AFullPortWhoseRateIsKnownDropsNothing`, whose crowd lost 114 datagrams before, and `Port.UpkeepDelaysDataButLeavesItMostOfTheRate`.
