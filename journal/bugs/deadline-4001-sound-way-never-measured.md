# deadline-4001: a first download stays slow, since the sound way is never measured

- **Found by:** `tessera-sim --lines`, seeds 2,000,693 and 2,000,064. **Open.** It breaks P2.
- **How it shows:** The first block of 4 MB takes 25 to 28 s in virtual time, beside a way that needs 0.5 to 1.5.
- **Cause:** A throttled relay's push sets the line's rate to 1 Mbit/s, so a request is four to eight datagrams. Only a reply that is timed can raise that rate.
  - In the first seed the sound relays' replies are reordered by 42 ms, which is as long as four datagrams take on the throttled path. One ends its request with its first datagram, and another seems as slow as that path.
  - In the second, the neighbour's replies come behind 216 ms of a new queue. Each request is given up by then, and a late reply is not timed. Nor is the lag learned, since at 1 Mbit/s the line seems busy.

| Tried, in virtual time | The two seeds | Seeds 0 to 599 |
|---|---|---|
| A train that is shorter than the line's reordering does not rate its supplier | No change | Not run |
| Late replies are timed too, while the line's peak is under 3 Mbit/s: one condition in `Line::on_late_datagram` | 2.8 and 11.4 s | 13 downloads missed, for 14. But four lines got much slower, and one upload never ended. So it was left out. |

- **The first seed is mended.** Its sound relays were rated at 1.0 and 1.3 Mbit/s for ten minutes, by one reordered train of four or five datagrams each. Such a train now gives no upper bound, and the block takes 3.2 s.
  Of 200 drawn lines, 3 downloads missed before and after, and 23 uploads for 22. A guess that failed: widening each train's reordering to the line's.
- **Next step:** Try an unknown supplier with a train that outlasts any reordering, and wait for it.
- **Test:** `ThrottledWay.IsLeftThoughTheSoundOneIsHardToMeasure`, expected to fail.
