# bridge-5209: `prioritisetransaction` was late in instant templates, or never came

- **Found by:** a model tester.
- **How it showed:** A raised transaction behind a backlog of three blocks stayed out. Of 100 that were lowered among 24,000, most were still in after 35 s.
- **Cause:** Only candidates were asked about again, and only 50 in a round.
- **Fix:** Every entry is asked about again within 20 s, in even shares. A node that has `getprioritisedtransactions` is asked for that list instead, and then about those alone.
- **Not chosen:** To ask again when that call passes through the bridge. An operator usually gives it to the node.
- **Cost:** Without that list, a call a second for each 20 transactions of the mempool. The list was tried only on a stand-in.
- **Test:** `Cases.raised_fee_never_reaches_instant_template`, and `Cases.lowered_fee_is_late_in_full_mempool`, also with `LISTS=1`. All failed before.
