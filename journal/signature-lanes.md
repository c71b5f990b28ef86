# Our own ECDSA arithmetic: three times as fast, and removed

## The problem

An unseen 1.5 MB block has 7,000 signatures. libsecp256k1 0.2, as Debian ships it, takes 45 to 65 µs
for each on our EPYC, depending on how busy the host is. That is nine tenths of validating such a
block, and nearly all of a replay.

## What was built

Commit a03f8b4 checks eight signatures at once with AVX-512 IFMA, in about 550 lines: five limbs of
52 bits, the curve's endomorphism, odd digits so that all lanes take the same steps, and one
inversion for 64 signatures. The lanes could only confirm. Anything that they did not confirm went to
the library, and so did everything on other processors.

Its tests compared the field arithmetic with Boost's integers at the edges of the limbs, and the
verdicts with the library's for every flipped bit and for keys chosen to hit the special cases of
addition. They found no difference.

| On a shared host | Library alone | Lanes |
|---|---|---|
| `store_bench`, accepting an unseen block on 4 threads (median of 6 and of 4) | 103 ms | 33 ms |
| One relay on 4 cores, last byte to announcement (3 blocks) | 123–143 ms | 40–47 ms |
| Replay on 8 threads, for each block (one run) | 60–65 ms | about 20 ms |

## Why it lost

A confirmation is final, so P5 would rest on arithmetic that nobody has audited. Carry bugs in such
code are known to survive random tests, and an attacker who finds one gets an invalid block served.
Checking each confirmation with the library would give the whole gain back. The same goals could be
met by [checking earlier](validation.md#checking-before-the-last-byte), so the library is again the
only judge.

What that costs: relays that receive an unseen block whole still need 0.35 to 0.45 s of CPU for it.
A batch verifier in an audited library would be worth taking.
