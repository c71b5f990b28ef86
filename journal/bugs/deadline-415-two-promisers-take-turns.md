# deadline-415: two relays that only promise keep a block's last bytes from an honest one

- **State:** Open.
- **Found by:** `download_fuzz`, in one run of 20 s. Twelve more did not come upon it, so it can fail CI now and then.
- **How it showed:** An honest relay 40 ms away sent 85% of a block. Two that were 5 ms away answered each request for the rest with `queued`, and were asked by turns for the 30 s watched. c6be8e33 does the same.
- **Cause:** Not traced further. The choice of a supplier goes back to the other promiser, and never to the relay that has delivered.
- **Fix:** None has been tried.
- **Test:** `EmptyPromises.*`, which is expected to fail.
