# bridge-30: one failed read ended a program

- **Found by:** A model tester, with `ss -K`.
- **How it showed:** The bridge exited with 2, and a relay's slow path died.
- **Cause:** Every error of `recvmmsg` but two was taken for fatal. A TCP socket that the kernel had closed was never made to listen again.
- **Fix:** Only errors that show a misuse are fatal. A wait survives a lack of memory. After a failed accept, the socket is told to listen again. Sends were already only counted.
- **Left:** The ZeroMQ port is the library's own, and was not tried.
- **Test:** `receive_error_ends_bridge`, which failed before.
