# operator-321: an empty peer's answer let a restored relay skip its blocks

- **Found by:** A model tester.
- **How it showed:** Two relays were restored from their keys, and the third started 3 s later. Both took its shallow snapshot.
- **Cause:** Since operator-280, a starting peer's abstention ends the wait for witnesses, and nobody was asked during the fetch.
- **Fix:** The inquiries go on. A snapshot is taken only from a peer that has testified, and a testimony of held blocks ends the fetch.
- **Test:** `Cases.all_new_relays_ask_for_ever`, with `--late-holder`.
