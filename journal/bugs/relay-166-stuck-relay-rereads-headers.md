# relay-166: a stuck relay and its peers read all headers for each block

**Found by** a model tester, in the code.

**How it showed.** In the simulator, beside a relay with a full disk.

**Cause.** Each new block changed the difference of the inventories, and each new difference was audited in full.

**Fix.** While the one with less work stands still, only the recent headers are read again.

**Test.** `Holding.ARelayThatIsStuck*`.
