# deadline-5604: relays that take a block and throw it away hold up its upload

- **Found by:** A model tester, on real processes. **Open.** It breaks P1 if one honest relay is to be enough.
- **How it shows:** Three near relays of four ask for the block, acknowledge it and discard it. At 10 Mbit/s, 1.5 MB reach the fourth after 8 to 12 s, where 3.2 are allowed. One liar of two costs about 3.5 s.
- **Cause:** Acknowledged bytes renew the lease, up to two copies of the block for each path.
- **Why it is open:** Until it has had one whole copy, such a liar does just what an honest relay does. So three of them cost three copies in any order that they can lead, and sharing the uplink evenly costs as much: 4.8 s here at best. The deadline as written cannot be kept.
- **What is left to try:** Credit one copy only, which would about halve the delay. It was not built. An honest relay that restarts needs the second copy, and would then have to do with samples.
- **Test:** `Cases.liar_holds_upload_lease`, expected to fail.
