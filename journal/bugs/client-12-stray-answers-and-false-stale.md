# client-12: stray answers pass as proof, and slow ones give a false `stale`

**Open.** No fix was tried.

**Found by** reading the rules of freshness ([freshness.md](../freshness.md)). It is shown in the simulator, not on real processes.

**How it shows.**

- The way to a client is open only for moments in which every relay's slow path has just stopped, and the slow paths run in
  between. The client said `stale` after 5.6 s, where P8 allows 5 s.
- With answers that are held up for 2 s, a client says `stale` at times although all of them come.
- Five of eight blocks that took 4 s made the client `stale` until they were there.

**Cause.** A fast path answers for a moment after its signer stops, and `Proof` lets a later answer confirm an earlier one
unless several polls in a row were lost. A proof's life counts from the question, so a long round trip uses it up. The client
cannot tell when between two polls a block came, and counts from the first.

**Tests**, all expected to fail, in `tests/attacks/open_bugs_test.cpp`: `StrayAnswers.DoNotConfirmEachOther`,
`Proofs.ComeInTimeOverARoundTripOfTwoSeconds`, `Proofs.OutlastABlockThatTakesFourSeconds`.
