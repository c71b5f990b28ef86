# deadline-580: a relay could hold a request for ever by repeating its promise

- **Found by:** A model that read the code for deadline-415.
- **How it showed:** In a unit test, a near relay said `queued` every 50 ms, unasked. The block had not come after 5 s, though an honest relay held it.
- **Cause:** Each such word moved the request's deadline, and a promise counts as broken only by the repeats that deadlines cause.
- **Fix:** A request takes one promise for each time that it was sent. No honest supplier gives more.
- **Test:** `Downloading.ARelayCannotRenewItsPromiseUnasked`, which failed before.
