# deadline-415: two relays that only promise kept a block's last bytes from an honest one

- **Found by:** `download_fuzz`, in one run of 20 s.
- **How it showed:** An honest relay 40 ms away sent 85% of a block. Two that were 5 ms away answered each request for the rest with `queued`, and were asked by turns for the 30 s watched.
- **Cause:** Every charge for a supplier's failure was bounded or faded. That for a broken promise faded in just the time that the other relay needed to break its own.
- **Fix:** In the choice of a supplier, each falls behind by the time for which this download has asked it in vain, beyond a second. Of 430,000 random scripts of the fuzzer's model, none fails.
- **Wrong guess:** To charge only broken promises. An honest relay whose replies had been lost then stayed behind relays that always said `busy`, in 8 of 120,000 scripts.
- **Test:** `EmptyPromises.*`, which failed before.
