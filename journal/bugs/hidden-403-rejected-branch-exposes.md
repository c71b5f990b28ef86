# hidden-403: a branch that the relays had rejected exposed the hidden address

- **Found by:** a model tester.
- **How it showed:** A spare with laxer rules was on an invalid branch. A hijack began 10 s after the relays' verdict, and those blocks left from the hidden address.
- **Cause:** A node's best chain is submitted again and again, and each submission knew nothing of the last one's verdict.
- **Wrong guess:** That it is enough to submit them as foreign. The first submission had claimed them for the pool.
  And that they may never leave. A model tester showed that this strands a pool whose blocks the relays rejected only until their validators were upgraded.
- **Fix:** The bridge remembers rejected branches, and their blocks count as foreign. So they leave from a hidden address only once pool software gives the bridge a block that needs them.
- **Test:** `Cases.rejected_branch_exposes_hidden` and `Cases.mended_rules_block_stays_in_hijack`.
