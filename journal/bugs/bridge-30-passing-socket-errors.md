# bridge-30: one failed read ended a program

- **Found by:** A model tester, with `ss -K`.
- **How it showed:** The bridge exited with 2, and a relay's slow path died.
- **Cause:** Every error of `recvmmsg` but two was taken for fatal. A TCP socket that the kernel had closed was never made to listen again.
- **Fix:** Only errors that show a misuse are fatal. A wait survives a lack of memory. After a failed accept, the socket is told to listen again. Sends were already only counted.
- **Wrong guess:** That ZeroMQ would look after its own port. A model tester's `ss -K` made the library abort the bridge. It has no option against that, so the
  client supplies the `accept4` that it calls, which listens again and reports an error that the library expects.
- **Test:** `receive_error_ends_bridge`, which failed before each fix.
