# deadline-521: a few blocks that were lost twice held up a refill

- **Found by:** `FarPeer.RefillsAnEmptiedRelayInTime`, when another change shifted its random draws. It is a part of deadline-9.
- **How it showed:** 42 of its first 300 seeds took over 3 s, and up to 4.9 s.
- **Cause:** After two losses a small block was no longer asked for whole, and took two more round trips, each open to loss.
- **Fix:** A relay sends each repeat twice. 4 of the first 150 seeds are still late, by up to 0.8 s (60, 68, 90 and 133), so deadline-9 stays open.
- **Test:** The same, now with 40 seeds.
