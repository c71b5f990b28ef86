# client-628: a client said of a drained relay that large datagrams are dropped

- **Found by:** A model tester.
- **How it showed:** `status` gave `small_datagrams_only` for that relay.
- **Cause:** A draining site answers hellos but no polls, and so looks like such a line.
- **Fix:** While another relay serves the client, the reason is `no_answer`, which is true of both. When none does, the polls say so, and a draining site answers them.
- **Left as it was:** With one relay on the roster, no poll says so.
- **Test:** `Cases.drained_relay_blamed_on_line`.
