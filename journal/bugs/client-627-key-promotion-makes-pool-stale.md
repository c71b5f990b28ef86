# client-627: a pool was briefly `stale` when its relays' keys were promoted

- **Found by:** A model tester.
- **How it showed:** One edition promoted the keys of all relays in its reach, and it said `no_answer` for two round trips.
- **Cause:** A pool stays in the old key's session for as long as that is answered. When the key left the roster, the contact was made anew, without its proof of freshness.
- **Fix:** It goes on in the next key's session. The contact is still made anew if its announcement was signed with the old key.
- **Test:** `Cases.key_promotion_makes_pool_stale`.
