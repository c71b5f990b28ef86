# deadline-202: the poorest paths still miss deadlines

**Open. Found by** `HeavyLoss.ABacklogComesInTime`, and a model tester.

| Path | How it shows | What is known |
|---|---|---|
| 47% loss each way | A backlog of five blocks of 1.5 MB takes about 6 s. | It took over 60 s before [deadline-200](deadline-200-loss-taken-for-congestion.md). The rest is not traced. At 40% it is in time. |
| A round trip of 0.9 s | A `submit` that has just started needs 3.3 s to reach a relay, and a new client 5.5 s for its first tip. | Hello and join take 1.8 s, and the first byte 0.45 s more, so P1's 2 s need a handshake that carries the offer. That was not tried. |

**Tests,** expected to fail: `HeavyLoss.ABacklogComesInTime` at 47%, and `FarSubmitter.*`. The new client has none.
