# A quick check of everything

## The problem

`.ci/run` took 37 minutes on 32 cores, and was run twice before each hand-in. Its eleven stages ran one after another in a fresh clone, so nothing was ever
cached. Each of the 286 cases counted as three cores, which let ten run at once. A failed run did not say which check had failed, and without
the privilege to make namespaces every case was skipped and the run passed.

## What each change gains

| Change | Before | After |
|---|---|---|
| A light case counts as one core, and long tests start first | The cases alone up to 14 minutes | All 2,297 tests in 420 s |
| ccache, with paths hashed as relative | 177 s for the main build | Under 40 s in a fresh clone, mostly CMake and linking |
| A source that clang-tidy has passed is not checked again | All 655 sources, 8 to 9 minutes | Only what a change reaches |
| Builds and clang-tidy run at idle priority beside the tests | In series | Hidden behind the tests, unless a core header changed |

The cases were measured first, with `perf stat`, 20 at a time beside other work at a load of 110. All passed. They took 6,182 s in all and 2,208 s of processor time,
so a case uses a third of a core. Those above 0.7 keep three cores, as do three that wait on their own heavy phases.

A run in which nearly nothing was cached took 24 min 46 s, on a machine that other work kept at a load of 40 to 110. On an idle machine, a run in which
153 of 688 sources had to be checked again took 14 min 17 s: 420 s for the tests, 165 s with AddressSanitizer and 211 s with ThreadSanitizer.

## What went wrong

**ccache stored objects under the wrong hash.** In its default mode it hashes the preprocessor's output, and then compiles the source again. A header that is edited in
between leaves the new object under the old hash, for every checkout that shares the cache. It showed as a dependency on a header that only another
checkout had. Depend mode hashes what the compiler really read. It also hashes every flag, so the tests' paths moved from flags into a generated header.

**clang-tidy 22 found five things that 19 did not,** all false or harmless, and has four new checks that do not suit tests with fixed seeds and shells. Every check of 19 stays on.

## Options that lost

| Option | Why not |
|---|---|
| Running all the sanitizers' tests beside the cases, at idle priority | Some have real timeouts, and a starved test fails for no fault of the code. Not tried. |
| One build for AddressSanitizer and the fuzzers | The fuzzers' instrumentation would slow every test. Not tried. |
| A precompiled header | It saves a fifth of a cold build, and nothing of a warm one, which is the usual case. |

## Side by side

With 634 cases, CI took 23 minutes. Its three suites ran in turn, and each test reserved several times what it used.

| Measured in real time, on three cores of a busy machine | Tests | Seconds | Processor seconds |
|---|---|---|---|
| The cases that are not heavy, eight at a time beside builds | 585 | 12,261 | 3,348 |
| Tests of whole programs and of the bridge, about eight at a time | 306 | 970 | 278 |

None failed at that density, which is above CI's. `scripts/run_side_by_side.py` now packs the tests of all three builds:

| Change | Why |
|---|---|
| A test reserves 1.5 times the cores that it took on average, and at least half of what it asks for | So a set of cores is at most two thirds busy. A test that is not on record gets all that it asks for, as do the lab, the gate and the timed cases. |
| The cases have one set of cores, and the other real-time tests another | About as many cases run at once as before, so their syncs meet no more others. |
| Simulated tests run on all cores at idle priority | They take what the others leave, and waiting cannot change their result. |
| The widest tests start first | ctest starts the first test that fits, so the lab's used to run last and leave cores idle. |
| ThreadSanitizer skips a story that started no thread in the main build, as strace has just seen | No list is kept. The seeds all run, since a sanitizer's batches hold other seeds. |
| The fuzzers run while the builds are written to the disk | No test starts until then, so no build holds up a sync. |

The changes were not timed apart. `scripts/test` is as before, with a core for each case, since it must pass on a machine that is shared.

| Option that lost | Why |
|---|---|
| Leaving all stories and seeds out of ThreadSanitizer, and failing one that starts a thread | Built. Four of a sample of 72 failed: a relay that prunes opens RocksDB, which has threads. |
| Three light cases to a core | It had been tried, and two cases failed once each: [client-902](bugs/client-902-saved-blocks-still-offered.md) and [deadline-900](bugs/deadline-900-headers-behind-a-queue.md). |
| The cases' files in memory | Their deadlines would no longer include a real sync. Not tried. |

## What is left

The lab's tests reserve eight cores each in three builds, which is a quarter of all that is reserved. The cases still have their fixed sleeps.

## The dense schedule is off

Its first run on a machine with no other work met a host that withheld 42% of the processor time. After 15 minutes only 141 of 731 cases had passed, and three that time a deep reorganisation had failed.
They had passed beside other work half an hour before. The packing counts on whole cores, and a lane at idle priority still competes for the host's.
So the lanes run in turn by default, with a core for each test as before, and `--dense` is the switch. Twelve minutes need a schedule that measures what it gets, as the demo does.
