# hidden-5355: a hidden line that was made anew carried the pool's key

- **Found by:** a model tester.
- **How it showed:** The line came back with another address and a spare default route. When the first line failed, about 415 packets of the public address left by it.
- **Cause:** A line was remembered by its interface's index, and a stale index counted as knowing it.
- **Fix:** While a hidden address is absent, any interface that has come since may be its line, so its default route is not taken.
- **Not chosen:** To remember the name. PPP may give another.
- **Test:** `Cases.hidden_line_made_anew_carries_key`.
