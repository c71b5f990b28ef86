# operator-5011: bridges of 0.6.0 are counted wrongly during the upgrade

- **Found by:** a model tester, in the first hour of [the rule](../signed-blocks.md). **Open.**
- **How it shows:** A pool that has upgraded only its idle spare is counted by that, so a deposit was credited in a cut of its mining site. And on one machine, 18 to 40% of the blocks that old bridges
  gave to new relays were unlisted, which holds deposits until the window has passed them.
- **Cause:** An old bridge signs nothing, so the relays do not know its site. Its only claim is in its offers, and counts only at a relay that has not heard of the block from a peer first.
- **Way round:** Upgrade a pool's mining sites first, and state `pool_percent` for each pool during the upgrade.
- **Next step:** Let a pool's late offer be the second witness for one peer's unsigned claim, and take its sites from its reports.
- **Tests:** `Cases.upgraded_spare_hides_old_site` and `Cases.upgrade_makes_pools_unlisted`, expected to fail. They need `TESSERA_OLD_BUILD`.
