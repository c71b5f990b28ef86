# client-1405: beside overloaded relays, a node sent more than its bound

- **Found by:** `SmallCrowd.MoreThanThePortsCarry…`, once a poll's reply had grown by 32 bytes.
- **How it showed:** In 3 of 16 runs of its smoothed ports a node sent up to 191 datagrams beyond 100 a second, where it may send 150. One of those three was of 0.5.0.
- **Cause:** Ports that drop at random look like a lossy line, which quadrupled the whole budget. With eight relays its depth alone was 176.
- **Fix:** What grows with the roster is only doubled. No node of 36 seeds then needed over 145. Halving just the depth left 168 in one seed of 24.
- **What is left:** That is little slack, and the rest is earned by answers. In one of the 36 seeds a pool refused too many requests, as in [deadline-9](deadline-9-rare-seeds.md).
