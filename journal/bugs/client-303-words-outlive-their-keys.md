# client-303: a relay's words counted after its key had left the roster

- **Found by:** A model tester, by reading; the second part while a lead on shifting indexes was checked. That lead was false, since contacts keep their places.
- **How it showed:** A description that a replaced key had signed still vouched for a neighbour's bytes. A pool with a hidden address stayed `stale` for a tip that only a removed relay had announced.
- **Cause:** `Bodies` asked only whether the relay was still listed. The tips that a pool's addresses have heard together were never forgotten.
- **Fix:** Both count only while the roster has every key that their relay had then.
- **Cost:** After a key change, servers ask for those descriptions again.
- **Test:** `Words.UnderAReplacedKeyVouchForNothing`, `LoneBlock.OfARelayThatLeavesTheRosterKeepsNobodyStale`.
