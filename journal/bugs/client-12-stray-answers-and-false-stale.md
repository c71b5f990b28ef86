# client-12: slow answers give a false `stale`, and stray ones seemed to pass as proof

**Found by** reading the rules of freshness ([freshness.md](../freshness.md)). It is shown in the simulator, not on real processes.

## Stray answers: the promise holds

The way to a client is open only for moments in which every relay's slow path has just stopped, and the slow paths run in
between. The checker takes that for one cut, and the client said `stale` after 5.6 s.

But P8 counts from the last moment at which the client could hear anything new, and here it can. An answer is confirmed only by one that
was signed since, and the fast path passes on all that was signed. With a new block in each spell, and six lengths of cut, the client
never went for over 5 s without either a new block or `stale`. Polls could not show such cuts anyway: with a period of 1 s they can
fall between them.

`StrayAnswers.PutOffStaleOnlyWhileTheyBringWhatIsNew` checks that, and replaces a test that assumed that nothing new could come.
`StrayAnswers.KeepNobodyFreshWithoutABlock` has such answers and no bodies. The client is not `fresh` 5 s after the block, so P8 needs no exception for this.

## A false `stale`

- With answers that are held up for 2 s, a client said `stale` at times although all of them came. A confirmation takes two round trips
  and 0.4 s, and lasts 4.7 s from the first question. Polling three times a second would move the limit from 1.5 s to only 2 s. But an attestation
  needs no confirmation, and a client with neighbours asked for those already. Now any client does, while a relay is over a second away.
- Five of eight blocks that took 4 s made the client `stale` until they were there. It cannot tell when between two polls a block came,
  since a notice may have been held up, and an announcement has the time of its latest signing. So it counts from the first poll.
  An announcement gives its tip's age, but only a poll's answer dates that, and it has none if the notice came first. So a client that has lacked a block
  for a second polls for the whole announcement again. The tip before then counts as proven until the new one came, less the 0.4 s for which a signature may stand.
  That moves the limit from 3.5 s to 4.1 s, of the 4.5 s after which it must give up. An attestation has no age, so behind neighbours the limit is still 3.5 s.

**Tests.** `Proofs.ComeInTimeOverARoundTripOfTwoSeconds` and `Proofs.OutlastABlockThatTakesFourSeconds` failed before.
