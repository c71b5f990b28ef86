# deadline-4003: a thin uplink stays on a policed path, beside a sound one

- **Found by:** A model tester, on real processes. **Open.** It breaks P1, as in 8be38202.
- **How it shows:** On 6 Mbit/s, with three of four relays behind policers of 1.3 Mbit/s and bursts of 32 KB, 1.5 MB took 11 to 13 s where 4.1 are allowed. With two of three, in virtual time, it takes about 5 s.
- **Likely cause:** A sample passes on a policer's credit, so a policed path seems as good as the sound one, and each is tried in turn. What it has got by then counts for it. That was not traced.
- **Test:** `PolicedPathsOfAThinUplink.*`, expected to fail.
