# operator-235: purging `tessera` disabled the bridge of `tessera-client`

- **Found by:** A model tester, by reading.
- **How it showed:** After the one package had replaced the other, the purge removed the link that starts the bridge at boot.
- **Cause:** `postrm` removed the links of all four units.
- **Fix:** It keeps the link of a unit that is still installed.
- **Test:** `Cases.purge_disables_clients_bridge`.
