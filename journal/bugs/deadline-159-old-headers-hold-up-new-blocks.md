# deadline-159: new blocks waited behind a read of all headers

**Found by** a model tester.

**How it showed.** Two blocks took 30 s to cross a healed link of 2 Mbit/s, on a chain of 40,000.

**Cause.** A relay that has pruned a side block differs from its peer for good, and so read all its headers after each
start. That took the peer's only reader, which the new tip's parent needed.

**Fix.** A scan has a reader of its own, which pauses for the other. It covers only the heights whose blocks both relays
keep.

**Test.** `Scanning.*`.
