# neighbour-1902: a lost second word cost a hijacked pool its `saved`

- **Found by:** `Seed.ThatOnceFailedTellsAHiddenPoolThatItsBlockIsSaved`, seed 1019, after a change of timing.
- **How it showed:** The pool was told "not confirmed", and "saved" only 7.5 s after the relays had its block.
- **Cause:** Its server had lost one of two relays' announcements, and polled its guide again only after 3 s. By then the pool was `stale`, and the word no longer counted.
- **Fix:** A client that awaits news polls its guide as often as its other neighbours, every 1.5 s.
- **Test:** That one.
