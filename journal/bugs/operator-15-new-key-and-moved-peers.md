# operator-15: a relay with a new key and no editions never found peers that had moved

Rank 2. **Found by** a model tester.

**How it showed.** A relay had changed its key, and both peers their mesh address. With its editions lost, it stayed silent on serial 1.

**Cause.** While a relay awaits its key only `EditionSearch` runs, which asked at the file's addresses alone.

**Fix.** It asks wherever a peer's question for a newer edition came from, as the running slow path does.

**Test.** `Cases.lost_disk_after_peers_moved`, which fails without the fix.
