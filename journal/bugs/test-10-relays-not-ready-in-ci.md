# test-10: three relays were not ready in 10 s, once, in CI

**Fixed** in its two likely causes; the failure itself was not reproduced. **Found by** `easier_retarget_hides_lag`, in its set-up.

**How it showed.** The case starts three relays, one under `faketime`, and waits 10 s for them. It gave up. The logs were not kept. Eighty more starts under load took 2.1 to 3.2 s.

**Likely causes.**

- CI built three sanitizer trees beside the cases. A relay's first start makes a dozen syncs, and those wait behind other writes: beside 7 GB of them a start took up to 4.5 s.
- A killed `faketime` leaves a semaphore named after its process id in `/dev/shm`, and a later one with that id cannot start. The machine had 35 of them.

**Fix.** Tests start only when every build has reached the disk. Each case has its own `/dev/shm`. A broken set-up now prints the ends of the programs' logs. No limit was changed.
