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

**Test.** `Crowds.ABacklogThatThePortsCanCarryArrivesInTime`, expected to fail.

**After a restart.** With seed 7411, at full size in virtual time, `scenarios/flood/restart-calm.toml` and `restart.toml` had 35 and 23 nodes up to 0.2 s late. All had only the relay
whose fast path was killed in the middle of that block. It was not traced. Their block came at the very end of the next herd, which fits the rule that an overdue block stands one place behind the tip.
