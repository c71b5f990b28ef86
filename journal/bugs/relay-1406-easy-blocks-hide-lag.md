# relay-1406: far easier blocks hid that a relay was behind

- **Found by:** a model tester of `difficulty = "validator"`. No release has it.
- **How it showed:** A relay missed three blocks that were 256 times easier than its tip, and then got only heartbeats. Both its peers were ahead, and its client was still `fresh` 12 s later.
- **Cause:** A tip that no headers link counted as real work only if it was at most four times easier, or ten block intervals had passed.
- **Fix:** Where validators judge difficulty, such a tip counts if most of the peers are ahead. A lone liar still pays real work, and so many liars could isolate the relay by silence anyway.
- **Test:** `Cases.easy_blocks_hide_lag`.
