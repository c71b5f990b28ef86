# deadline-3100: the rates of two blocks' lanes only fell

- **State:** Closed.
- **Found by:** a trace of the last clients of `whole-network` at a 35th.
- **How it showed:** With two large blocks at once, a client's lanes fell from 1,832 to 72 kbit/s while its line was idle. It took 3.7 s.
- **Cause:** Each overflow scaled the running rates down, and only a finished stripe raised them. A further stripe began at the full rate, which made the others look late, and overflowed the line again.
- **Fix:** Each rate is an even share of the line. See [the last clients](../last-clients-of-large-blocks.md).
- **Test:** `Inflows.HaveTheWholeLineAgainWhenTheOthersHaveEnded`.
