# test-10: three relays were not ready in 10 s, once, in CI

**Found by** `easier_retarget_hides_lag`, in its set-up.

**How it showed.** The case starts three relays, one under `faketime`, and waits 10 s for them. It gave up. The logs were not kept. Eighty more starts under load took 2.1 to 3.2 s.

**Likely causes.**

- CI built three sanitizer trees beside the cases. A relay's first start makes a dozen syncs, and those wait behind other writes: beside 7 GB of them a start took up to 4.5 s.
- A killed `faketime` leaves a semaphore named after its process id in `/dev/shm`, and a later one with that id cannot start. The machine had 35 of them.

**Forcing each,** on the same three relays:

| Forced | Until all were ready |
|---|---|
| One to four pauses of up to 3.5 s, of any process at any moment of the start; 300 starts | 2.3 s at most after the last pause |
| Each sync slower by 0, 0.2, 0.4 and 0.6 s | 2.8, 3.5, 4.6 and 5.4 s |
| A semaphore left under `faketime`'s process id | Never: relay 2 did not start, and the others waited for it |

So the semaphore is the one cause that was seen to give this failure, and it explains why only a case with `faketime` failed. By these figures syncs would have to take about 1.7 s each. Without the logs, that is as near to proof as it gets.

**Fix.** Tests start only when every build has reached the disk. Each case has its own `/dev/shm`. A broken set-up now prints the ends of the programs' logs. No limit was changed.
