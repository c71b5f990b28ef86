# relay-10: long recordings, old statuses and two pools' churn

**Found by** the project's journal (`simulated-chains.md`, `timers.md`, `two-pools.md`). They were shown by
simulated stories and unit tests, not on real processes.

**How it showed.** Outside the gate, a recording of over 1,024 questions drew whole answers again. A relay's
`OfferStatus` of an earlier submission counted for a later one. Two pools could make followers fetch pages
without bound.

**Cause.** The table of seals was small, and its places could be read off the datagrams. A peer's question
never expired, and requests for old blocks were not checked at all. A status named only the block. Nothing
limited new pages.

**Fix.** The table is keyed, has 16 ways, and is sized for the life of a pass: a million seals in the fast
path, half as many in the slow path, 16,384 at a serving port. A peer's datagrams carry the receiver's latest
stamp in the envelope's unused pass, and its questions are dropped when that is over 10 s old. A status
carries its offer's nonce there, and a client ignores one from before the submission. New pages are limited to
twice the capacity for each block and once for each block interval.

A replayed carried poll drew two datagrams, one from the carrier and one from a relay that has no gate: 50 copies drew
99. The fast path now keeps the seals of carried polls too, each with the address that it names, so that a copy for another
address shuts nothing out. The carrier's datagram is no larger than the copy, and is charged to its sender's ration.

**Cost.** 6 MB at a relay, and 64 KB at a serving port. Earlier releases send 0 in the pass, which is
accepted, so their questions and statuses can still be replayed.

**Tests.** `RecentSeals.*`, `Replays.OfARelaysOldQuestion*`,
`Submitting.WhatRelaysSaidOfAnEarlierSubmission*`, `Precedence.PoolsThatOutbidThemselves*`,
`OneServer.AndItsRelaySendOneDatagramAtMostForAReplayedCarriedPoll`, which failed before.
