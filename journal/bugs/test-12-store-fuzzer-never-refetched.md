# test-12: the store's fuzzer gave no damaged block back out of turn

- **Found by:** `store_fuzz` itself.
- **How it showed:** With one log emptied and a byte changed in another, a side block was refused: "the stored block ... is damaged".
- **Cause:** A side block's coins are found by undoing later blocks, and one of those was the damaged one. The store lists it, and a relay fetches it and tries again, as
  `chain.h` and the fault tests have it. The fuzzer gave each block once, in order.
- **Fix:** It gives the block that the refusal names, if `damaged()` lists it, and tries again. Every other refusal still fails, and every block must still be accepted.
- **Test:** The input is in `tests/fuzz/corpus/store`.
