# hidden-404: another's block that shared a minor payee exposed the hidden address

- **Found by:** a model tester.
- **How it showed:** Two pools each gave 0.5% to their software's author, or one paid the other a single unit. In a hijack the other's block left from the hidden address.
- **Cause:** Any amount to any common payee made a block the pool's.
- **Fix:** It must give a main payee at least half of that one's least share. A main payee has about 1% of the reward or more, or is the largest common one.
- **Wrong guess:** That it needs 4% of the largest one's share. A model tester showed that this strands the block of a solo pool that keeps 2%.
- **Cost:** If a pool halves all its main payees' shares at once, that block waits in a hijack unless pool software gives it to the bridge.
- **Test:** `Cases.shared_payee_exposes_hidden`, also with `--dust` and `--solo`.
- **Since:** The payees are [no longer read](../whose-block.md), and `Cases.hidden_exposed_by_foreign_block` with `--same-payee` has taken that test's place.
