# deadline-2: corrupt servers make clients late

**Found by** `bench/world/run` with `rogue-corrupt`, repeated by a model tester: 222 clients late, and 7.4 s at worst. Rank 2. **Open.**

**Tried.** The simulator's crowds got `--corrupt`. Where the relays could carry a block alone, three corrupt
servers in ten made nobody late (2.1 s). One cut-off node with 15 corrupt neighbours of 16 had a full block after 3.1 s,
against 1.0 s. The miss needs relays whose ports are too small to make up for the rogues: where they would need 8 s,
the rogues took the last client from 4.15 to 4.87 s, and where 9 s, from 4.85 to 7.09 s.

**Cause.** Not traced further. An earlier, void run broke some rule of P8. The small crowds broke none.

**Test.** `Crowds.CorruptServersMakeNobodyLate`, expected to fail. A wrong `fresh` fails it outright.
