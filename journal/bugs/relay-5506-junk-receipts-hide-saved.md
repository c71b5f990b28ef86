# relay-5506: a peer's junk receipts kept a submitter from being told `saved`

- **Found by:** a model tester.
- **How it showed:** A submitter that reached one relay timed out, though two held its block. A near peer answered each question for a receipt with two unsigned ones.
- **Cause:** A relay passed on the first two receipts that came, from whomever.
- **Fix:** It passes on one from each peer, and only in that peer's own name.
- **Test:** `Cases.peers_junk_receipts_hide_saved`.
