# test-5: tests that failed once

**Found by** runs of CI.

| Failure | Verdict |
|---|---|
| `--pools` seed 18, only with Clang | A real fault, mended in 801ee0b: the rest after a vain read of headers never ended ([timers.md](../timers.md)). Only that seed showed it. Now `Following.AForkThatWasReadInVain…` does, with no seed; it fails with the mended line taken out. |
| Three `Lab` tests, under ASan on a busy machine | Not reproduced, and no log was kept. All twelve passed in one run without a sanitizer, at a load of over 50 on 32 cores. They hold real processes to real deadlines, so ctest reserves 8 cores for each; work outside ctest can still starve them. |
| A seed that passes proves no fix | True of every seed in `seeds_test.cpp`. A seed that is marked as a known bug and passes counts as skipped, and a wrong answer in it always fails. |
