# relay-8: in a time namespace a relay served nobody

**Found by** a model tester.

**How it showed.** With a monotonic offset of 60 s the relay was ready, and its gate dropped every client as
`unproven`.

**Cause.** Passes are made by the process's clock, and the gate read the kernel's.

**Fix.** The supervisor gives the gate the offset from `/proc/self/timens_offsets`. That mends the times of
overdrawn tickets too.

**Cost.** None.

**Tests.** `Cases.gate_in_time_namespace`.
