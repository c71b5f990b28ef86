# deadline-4002: an upload behind a growing queue is late

- **Found by:** `tessera-sim --lines`. **Open.** It breaks P1.
- **How it shows:** In seed 2,000,435 the delay of a 12 Mbit/s uplink grows by 0.6 s, and 4 MB take 13 s of virtual time where 4.9 are allowed. They are sent 2.3 times. Seeds 2,000,600 and 2,000,933 are alike, and the last takes over 40 s.
- **Likely cause:** The delay makes each holder seem silent, so the lease goes round, and each relay starts from nothing. That was not traced. [Longer patience](../line.md#the-lease-goes-by-expected-time) cost other lines as much as it gained.
- **Test:** `GrowingQueue.LeavesAnUploadItsDeadline`, expected to fail.
