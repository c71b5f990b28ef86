# relay-413: stray heartbeats count as hearing half of the roster

- **State:** Closed. The tests asked for more than P8 needs: see the end.
- **Found by:** a model tester.
- **How it showed:** Of three relays, a client reached only one, which got 3% and 20% of its peers' datagrams. The client was `fresh` for 49 s of 50.
- **Cause:** Any heartbeat makes a peer count, unless two peers may be hiding a block.
- **Tried:** To apply that to one such peer. It halved the time, gave a needless `isolated` at 40 to 48% loss, and was taken out with its story. A longer window could tell the two apart.
- **Tests:** `Cases.stray_heartbeats_keep_client_fresh` and that story, `Lagging.StrayHeartbeats…`, as it was before 9d2b28ed. Both asked for `isolated`, and failed.

## Soundings

[The patch](relay-413-soundings.patch) measures each direction of a doubtful link by up to 200 soundings a second, while the half depends on it. Its first form passed both tests, and failed others:

| Test | Cause | In the patch now |
|---|---|---|
| `Crowds.Packets*` and `Smoothed*`, with a goodput of 2% | Those ports pass 2,600 packets a second. An overflow lost heartbeats, and every relay began to sound, which is up to 3,200 packets a second at each port. So the loss, and the doubt, never ended. | Soundings take at most a sixteenth of a port. Where that is too few, heartbeats decide. |
| `LostPeers`, by 25 ms | `RightOfWay` takes the port anew at each wake-up, so more wake-ups keep it longer. | None are sent within 3 s of the port's being busy. |
| `Crowds.AnEntryThatDropsPackets…` | Probably soundings on a port that has a tenth of its stated rate. | The same rule. Of seeds 100 to 131, three then fail, five without the rule, and two without the patch. |

**Why it is not kept.** That last test still misses P1, on one of its own two seeds. It may be [deadline-6](deadline-6-slow-entry.md) with other luck, but that was not traced. Start there.

The last form passes `Lagging*`, `LostPeers` and `SmallCrowd`. The other crowds, and ten runs of the case, passed before the rule of 3 s and were not run after it.

## What matters

A heartbeat also names its sender's tip. So a relay that gets stray ones either learns that it is behind, or stops hearing half of the roster. Its client was `fresh` in the old case because it lacked nothing: no block was mined. P8 now defines hearing, and the tests mine a block every second and ask for how long a client is `fresh` without one.

| Test | Loss | Longest, where P8 allows 6 s |
|---|---|---|
| A first sweep in virtual time: 3 and 5 relays, 216 settings, three rounds each | Each pair of 50, 70, 80, 90, 97 and 99%, inward, outward and both | 5.3 s |
| `Sweep/LossySides.*`, which is kept: 54 settings, with two further seeds. It adds two relays on the client's side, and loss on the client's own paths. | 50 to 99% | 5.0 s; 4.5 s on its own paths, where P8 allows 5 |
| `Cases.stray_heartbeats_keep_client_fresh` on 0.5.0, in real time, one run for each of six settings | 50 to 99% | 4.0 s, while it lacked blocks for up to 15 s |

None failed, so the relay was not changed, and the soundings are not needed.
