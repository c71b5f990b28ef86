# bridge-326: cut-off servers echoed old word of where the blocks begin

- **Found by:** A model, by reading.
- **How it showed:** A serving bridge with no relay in reach still claimed `NODE_NETWORK` two surveys after the relays had pruned.
- **Cause:** Servers pass on hearsay, and the lowest claim counted. So two of them kept each other's old value alive.
- **Fix:** The answer's anchor is the block at which a relay said it. Word that is over 100 blocks older than another's does not count.
- **Test:** `Cases.tcp_bridge_has_false_service_bits`, with `--echo`.
