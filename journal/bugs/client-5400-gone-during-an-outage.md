# client-5400: blocks were called gone while the relay that keeps them rebooted

- **Found by:** a model tester, for the API. The `gap` and the `notfound` were then shown on real processes too.
- **How it showed:** One relay keeps every block, and two prune. About 15 s after it stopped, `/block` answered 410, a bridge said `notfound`, and a follower told a `gap` of 210 blocks. A cut path did the same after 60 s. All came later.
- **Cause:** A relay that had defaulted counted like one that had denied the block, and the tracker's owner could not tell the two apart.
- **Fix:** A verdict names the relays that have not denied the block. While there is one, nobody who asked for the block is told that it is gone, and a missed block [rests](../slow-is-not-gone.md) for ten minutes before it is skipped.
- **Cost:** See there.
- **Tests:** `Cases.api_calls_block_gone_during_outage`, `Cases.gap_told_during_outage` with `--cut`, `Cases.dead_relay_holds_back_gap`, `Gaps.NoneIsToldWhileThe*` and `Gaps.ItsOwnOutageEndsNoReprieve`. The cases fail on 0.6.0.
