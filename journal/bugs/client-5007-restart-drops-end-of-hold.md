# client-5007: a restart lost the end of a hold, and could undo a fall

- **Found by:** a model tester.
- **How it showed:** The hook was told `rival`, and never again. By reading, a kill between a fall of `safe_height` and its write showed the old height after a restart in a cut.
- **Cause:** The notifier began at `none`. The stored height was told before any relay had named its forks.
- **Fix:** The hook is told at each start, unless the state is new. The height is 0 until the relays have answered.
- **Tests:** `Cases.restart_drops_end_of_hold`, `SafeHeight.AStartWithoutFreshnessIsAHoldAndTellsNoStoredHeight`.
