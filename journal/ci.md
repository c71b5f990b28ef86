# A check of everything in a quarter of an hour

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
| Running the sanitizers' tests beside the cases, at idle priority | Some have real timeouts, and a starved test fails for no fault of the code. Not tried. |
| One build for AddressSanitizer and the fuzzers | The fuzzers' instrumentation would slow every test. Not tried. |
| A precompiled header | It saves a fifth of a cold build, and nothing of a warm one, which is the usual case. |

## What is left

ctest starts a wide test only when that many cores are free at once, so the lab's tests run last in each of the three suites, and leave cores idle.
