# deadline-520: a reader of headers did not see that its line was thin

- **Found by:** `NoCheckpoint.SoDoRepliesThatLosePagesAtRandom`, when another change shifted its random draws.
- **How it showed:** On a far line of 1 Mbit/s, a new client with no checkpoint had no tip after 5 s in 13 of 400 seeds.
- **Cause:** The gaps were counted only just before a request. The first one left when few pages had come, and the next when a second reply had filled most gaps. So whole replies were asked for again and again.
- **Fix:** They are counted as the pages come, and are then asked for one by one at once. None of the 400 is late.
- **Test:** The same, now with 64 seeds.
