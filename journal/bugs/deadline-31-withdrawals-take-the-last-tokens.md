# deadline-31: under heavy loss, withdrawals take the tokens that requests need

**Found by** `tessera-sim --neighbours --seed 171`, after the fix of deadline-30 had changed its timing.

**How it showed.** A client that lost half of its datagrams got the last of seven blocks 0.12 s late.

**Cause.** With its budget spent, a client may send one request every 400 ms. A request that moved to another supplier was first withdrawn, although
it had never been acknowledged, and the withdrawal took that turn.

**Fix.** Such a request is withdrawn only while the budget has room.

**Tests.** That seed, in `Seeds.KeepEveryPromiseAlongChains`, and `Downloading.ARequestThatWasNeverAcknowledged*`, which fails without the fix.
