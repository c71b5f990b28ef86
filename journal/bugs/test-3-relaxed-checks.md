# test-3: checks that were relaxed after 0.2.0

**Found by** a model that read the history, and judged by another that wrote none of the tests.

| Check | Verdict | Now |
|---|---|---|
| `saved` through a hidden way (b25dfea) | Weaker: it was owed only once *every* hidden address had sent the block. | The old rule is back: it is owed over any hidden way. One story failed, and 6 of 2,000 `--pools` seeds. Those are mended. In rare seeds the pool cannot tell, and must say so: see the end. |
| The far client of `thin_links_test.cpp` | Weaker: 1.4 s for 1 s, time-outs allowed, and another pattern of loss. | The old test runs beside the new. It took 1.53 s, and passes now that a node over 150 ms away sends its large requests twice, unless the relay has a queue. |
| The bound on sends with neighbours | 0.2.0 had none, and it was never raised. But it was fitted to the storms: 500 a second, for 100 elsewhere. | `Seed.AlongChainsKeepsTheTightBoundsOnSends` asks for the tight one, and is expected to fail as deadline-9. |
| A `SmallCrowd` port (f8ba53d) | Another workload, for a sound reason: the test wants P2 to be seen broken, which needs a relay that has the block. | The first workload is back as `SmallCrowd.SoItDoesOnStillSmallerPorts`, which wants P1 broken instead. P2 was too, but on one port only twice. On the port that counts bytes it wants P2: with [rarer reports of usage](../many-clients.md) the mesh takes 1.9 s there, so P1 holds. |
| `ObviousWays` | As strict for what the planner still computes: each client's standing, with and without one-way paths. It compared the lengths of chains, which the planner no longer has. | Unchanged. |
| The bridge's batch with a call that hangs | No successor. The behaviour exists, with a limit of 60 s. | `PoolServer.ACallThatHangsBesideABlock…` |
| `SealedAs.IsSentNothingOnceItsConsentHasRunOut` | `OneWay.WithNoWayOutAtAll…` is stricter: no byte of any kind, and sooner. | Unchanged. |
| `SealedAs.StillLearnsBlocksByALifeline…` | The behaviour is gone: a client from which nothing gets out got blocks in 0.2.0, and now gets none. | The same test checks that it says `stale`. |

## Mended

- A pool that heard only at a hidden address, and there only through a neighbour, got one relay's announcement, and was never told `saved`. Now every client with
  no relay in reach takes each piece of news from two relays, so the hidden one does nothing that would show it. That costs a server one more datagram a block for each client
  that it guides. Test: `Hidden.NorDoesOneOfWhichItHearsOnlyThroughANeighbour`.
- In `--pools` seed 4082 a side block was never reported as saved, though its child was. The ancestors of an announced side block now count like those of a tip.
  Test: `Seed.ThatOnceFailedTellsAHiddenPool…`. None of the first 1,200 seeds then missed a `saved`.

## Where a pool cannot tell

- **`saved`.** [hidden-20](hidden-20-saved-and-not-told.md) and [hidden-342](hidden-342-deep-blocks-never-saved.md) have mended most causes. Others showed in 6 of 32,000 `--pools` seeds, of which four were read.
  In three, one of only two relays lied. In the fourth the pool had just started, and its block lay below the first tip that it heard. A hidden address with only neighbours also learns nothing of blocks over 100 deep.
  Four more were read at ca3a514b. In two a relay lied, and in one the pool had just started. In the last, one of two relays had a clock that was 10 minutes slow, so its announcements through neighbours could not be dated.
  To let the first tip stand for a block below it was weighed, and not done. A restarted pool that submits an old block again looks the same, and the relays may lack that one.
  Asking for receipts would tell, and expose the address.
- **Fix.** The bridge said "not saved" of such a block, after a minute. It now says "not confirmed" 3 s after the block is known to be out, and the status and the alert have those words too.
  The offers go on, so the block is sent again if it is lost, and may still end as saved. To end the submission at that point would have given up both.
  The checker takes that word for `saved` only [where the pool cannot know](../eased-tests.md#two-checks-that-stayed-eased). Seed 583909250 was one more of a pool that had just started. Test: `Seed.ThatOnceFailedTellsAHiddenPoolInTime…`.
