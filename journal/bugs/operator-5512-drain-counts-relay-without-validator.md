# operator-5512: `drain` counts a peer whose validator is down (open)

- **Found by:** a model tester, who tried the fix of [operator-5502](operator-5502-drain-lets-last-needed-relay-stop.md).
- **How it showed:** One of three relays had lost its node, and no block had come since. `drain` at a second said "It can be stopped", and the next block was not confirmed.
- **Cause:** A relay learns that its node is gone only from the next block, and until then its news say that it serves. A full disk is probably the same.
- **Not tried yet:** To have a relay ask its node, and try its disk, when a peer begins to drain, and say the result in its news.
- **Test:** `Cases.drain_counts_relay_without_validator`, expected to fail.
