# operator-5002: a pool that mined nothing could hold all deposits

- **Found by:** a model tester.
- **How it showed:** Its node was the first to hear the 40% of blocks that had no key. When its bridge crashed, 40% was dark for a day. By reading, a pool could also claim others'
  blocks and fall silent.
- **Cause:** A block counted for the pool that had brought it, or that had claimed it within a second.
- **Fix:** A block is a pool's only by a claim that comes before the relay has heard of it from anyone else. Other blocks are `unlisted`. Over a fifth of those is a true hold, so
  the tester's script, which asked for none, was replaced: an exchange that accepts them must go on, and one that does not must say why.
- **Tests:** `Cases.tiny_pools_crash_holds_all_deposits`, `DarkMining.APoolWithASmallShareGainsNoneByClaimingOthersBlocks`, `Owners.*`.
