# deadline-5: the backlog after a long hijack is late

**Found by** `scenarios/load/hijack-end.toml`, repeated by a model tester. Rank 3. **Open** where the ports are nearly full.

**Could the ports have carried it?** Not in that scenario. 10,000 nodes lack four blocks of 1.5 MB, which is 60 GB.
Eight ports of 10 Gbit/s carry 10 GB a second, so they need 6 s before any framing, and 6.4 s with it.

`tessera-plan capacity --clients 10000 --block-bytes 6000000` gives that floor, with the backlog as one block.

**Traced.** The ports are full from 0.25 s after the hijack until the backlog is gone. The last 0.3 to 0.8 s go to single lost
datagrams. The request that mends one queued behind the whole backlog, for 0.9 s, if its block was over 15 s old. And if it or its
reply was lost too, the client waited 0.5 s.

**Changed.** Such a request now passes others for overdue blocks, and the last one has a spare also behind a queue. Over eight seeds of
`tessera-sim --crowd hijack-end` the ports were 90 to 92% useful, against 85 to 91%. It costs a request and at most two datagrams of data.
`Serving.TheMendingOfALongOverdueBlock*` shows the first part.

**What remains.** With `--block-time 1.45` the payload alone takes 4.4 s, and the last client waits 5.0 to 5.5 s. Polls, sketches,
headers and the mesh share the ports, the return takes 0.25 s, and the ports end up to 0.5 s apart.

| Tried, and taken out again | Seed 18, s | Seed 19, s |
|---|---|---|
| Nothing | 5.04 | 5.61 |
| A download's last requests look for an idle relay, as a stripe's do | 4.91 | 5.45 |
| A small mend does not wait for room in the client's window | 5.00 | 5.44 |

Neither ends it, and each made three seeds of the longer backlog slower, by up to 0.2 s.

**Test.** `Crowds.ABacklogThatThePortsCanCarryArrivesInTime`, expected to fail. Its seed, 18, now takes 4.92 s by luck: 19 to 21 take 5.42, 5.06 and 5.40 s.
So it also runs seed 19.

**After a restart.** With seed 7411, at full size in virtual time, `scenarios/flood/restart-calm.toml` and `restart.toml` had 35 and 23 nodes up to 0.2 s late. All had only the relay
whose fast path was killed in the middle of that block. It was not traced. Their block came at the very end of the next herd, which fits the rule that an overdue block stands one place behind the tip.
A later run of `restart-calm` with that seed took 3.9 s, so no test shows it. `restart.toml` was not run again.

## Uneven ports

`scenarios/load/hijack-end-uneven.toml` has a backlog of 4 s, ports of 5 to 10 Gbit/s, and nodes that reach three or four relays. It is late too.
A trace at a tenth of the size showed every port full from 0.5 s to 3.5 s. Then the relays that only the first class reaches fall idle, while two that the others share are full until 5 s.
The first class has taken its part of a shared relay, which another needed more. No client or relay knows that.

| Tried at a tenth in virtual time, and taken out again | Seed 4, s | Seed 5, s |
|---|---|---|
| Nothing | 5.30 | 5.48 |
| **A:** a client guesses a relay's queue from what that relay last told | 5.29 | 5.23 |
| A, and it moves for a smaller gain | 5.23 | 5.14 |
| **B:** relays serve older blocks first, so that clients advance in step. It triples the timeouts. | 5.15 | 5.14 |
| A and B | 5.18 | 5.08 |
| A, B and a smaller gain | 5.16 | 5.05 |

At full size in real time, with A, it took 5.5 s. `hijack-end.toml` took 8.1 s there, with its ports 80% useful.

**Cause.** A log of every reply showed two faults in the client. A poll's answer tells of the queue for a new block, which passes a backlog and so is short.
A node on a fast line then asked for its whole backlog at once. The queues grew to 1 s, in which a slow line got two requests, and it was left with a second's work for the end.
And a client forgot a relay's queue after 0.1 s, so it used a shared relay as much as its own.

**Fix.** In a backlog a client goes by the queues that its own requests have met in the last 2 s. It keeps two requests standing, plus those on their way, and weighs a queue twice against a round trip.
Neither is enough alone: the limit by itself left 5.27 s at a tenth.

| Full size, real time, one run each | Seed 4, s | 4801, s | 4802, s |
|---|---|---|---|
| Before | 5.45 | | |
| After | 4.97 | 4.84 | 4.87 |

That is little slack. The first class still ends 0.5 s before the others. A limit in proportion to what a client lacks gained nothing.
The backlog of 4.4 s above stays open.

**Cost.** In `tessera-sim --crowd hijack-end --port true`, seeds 18 to 23, the ports are 90 to 92% useful, against 91 to 94%.

**Tests.** `Downloading.InABacklog*`, and `FullSize.ABacklogThatUnevenPortsCanCarryArrivesInTime` on request, which keeps its mark. Only that one covers the limit on what stands.
