# operator-5009: a site that has closed, or has another name, holds deposits

- **Found by:** a model tester, in the first hour of [the rule](../signed-blocks.md). **Open.**
- **How it shows:** A site with over a fifth of the blocks gets another `--site`. Every exchange holds for `dark_mining`, although all miners are on the tip. To remove the pool and add it again ends that,
  but a relay that was down meanwhile gives the old claims back to its peers.
- **Cause:** Nothing signed says that a site has closed, so it looks like one that is cut off, and the window stands still for it. Each relay forgets a removed pool's sites by itself.
- **Mended in part:** A bridge without `--site` is the site `default`, and `haproxy.cfg` uses that name. So a pool can add a spare bridge by the manual.
- **Way round:** Run `follow --key` with the old name for a day.
- **Next step:** Put a height into the roster from which a pool's sites count, so that every relay has it and refuses older signs.
- **Tests:** `Cases.second_bridge_holds_all_deposits`. Its `--rename` and `Cases.closed_site_returns_after_relisting` are expected to fail.
