# bridge-1107: two small differences from Bitcoin Core

- **Found by:** a model tester, the second by reading.
- **How it showed:** A JSON-RPC 2.0 notification got a body. An instant template for a period's first block could have a `mintime` that BIP 94 forbids.
- **Fix:** A notification gets status 204, and no place in a batch's answer. `mintime` is at least the parent's time less 600 s there.
- **Tests:** `PoolCall.ANotificationHasNoAnswer` and `Templates.APeriodsFirstBlockIsAtMostTenMinutesOlderThanItsParent`.
