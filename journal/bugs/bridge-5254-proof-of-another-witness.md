# bridge-5254: one node's proof could publish another node's witness

- **Found by:** a model tester, by reading.
- **How it showed:** In a unit test, a transaction went out as public on an entry with another `wtxid`.
- **Cause:** Entries are asked for by txid, which does not cover the witness.
- **Fix:** The entry must name the transaction's `wtxid`. Its size is read from `vsize_adjusted` first, here and for templates, since Bitcoin Core 32 deprecates `vsize`. That name was tried only on a stand-in.
- **Test:** `Transactions.AProofIsOfOneWitnessAlone` and `Transactions.TheSizeMayHaveTheNameThatBitcoinCore32GivesIt`. Both failed before.
