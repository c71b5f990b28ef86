# client-8: `fresh` from an old snapshot, after a pause or a suspend

**Found by** model testers. A `status` or `/ready` that waited while the client was stopped said `fresh` 7 to 12 s after the
last answer. After an imitated suspend `/ready` did so for 2.6 s, and a relay announced its old tip with no resync.

**Cause.** The snapshot and the bridge's copy of the status had no expiry, and other threads answered from them before the
receiving thread had run. Every age was on `CLOCK_MONOTONIC`, which stands still in a suspend.

**Fix.** A diagnosis carries the instant at which its proof runs out, and `Runner::snapshot` compares that with the clock.
`status`, `/ready` and the metrics all read the snapshot. `Instant` is on `CLOCK_BOOTTIME` in every program and in the gate.

**Cost.** One more lock for each turn of the client's loop. A library user can no longer pass a `steady_clock` time as an
`Instant`. After a real suspend the `status` *line* may come up to a second late, since `ppoll` sleeps on the other clock.
No real suspend was tried.

**Tests.** `Cases.status_fresh_after_pause`, `ready_after_pause`, `fresh_after_suspend`, `relay_announces_after_suspend`.
