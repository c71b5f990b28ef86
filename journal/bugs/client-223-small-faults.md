# client-223: small faults of `follow`, the library and the example

- **Found by:** Model testers, each once or by reading. They are open.
- **How it showed:** If the tip's file was moved away, a restart's first `tip` line can be of a later block. SIGTERM waits while 64 MB of lines are unread, until a second signal. A neighbour that drips false bytes delays a `gap` for long. Trimming old headers can drop a library's `fetch()` unanswered. `examples/deposits.py` with no books takes any first `seq`.
- **Fix:** None has been tried.
- **Test:** None yet.
