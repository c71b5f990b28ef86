# client-63: one false announcement kept a cut-off client `stale`

**Found by** `tessera-sim --neighbours --seed 910101474`, and `--impostors --seed 910400690`. It broke P8's `fresh`, for which one honest relay should be enough.

**How it showed.** A relay told a client of more work than its tip had. The client was then cut off, and its server asked that relay for attestations, which were true.
The client lacked nothing, got one each second, and said `stale` until the cut ended.

**Cause.** `Freshness` credits a proof to the lowest tip of that relay with as much work. It added a lower tip only if the client lacked it.
So the proofs of the tip that the client held were credited to the false one, which never came.

**Fix.** A lower tip is added whenever the client lacks the one above it. A header that proves more work still ends freshness by itself.

**Test.** `Freshness.AnAttestationOfAHeldTipCounts…`, which failed before.
