# client-5514: an upgraded node keeps a ticket that a thief has read (open)

- **Found by:** a model tester, who tried the fix of [client-5503](client-5503-tickets-outlast-a-stolen-key.md).
- **How it showed:** A node of 0.6.0 went through the change of a stolen key, and was then upgraded with its state. The thief kept it `fresh` for 20 s after a block that it lacked.
- **Cause:** A stored ticket does not say whether it came by a join.
- **Not chosen:** To drop every ticket of 0.6.0, which would make all nodes newcomers at the upgrade.
- **Not tried yet:** To mark tickets that came by a join, and let a join inherit the age of an unmarked ticket of the same key.
- **Test:** `Cases.upgrade_keeps_thiefs_ticket`, expected to fail. It needs `TESSERA_OLD_BUILD`.
