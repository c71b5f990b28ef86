# deadline-13: under gross overload a client stays `fresh` too long

**Found by** `SmallCrowd.MoreThanThePortsCarryShowsInEveryFigure`, once crowds were checked for wrong answers under P8. Rank 2.

**How it shows.** The ports are given ten times their capacity, and their relays believe them three times as fast as they are.
A client said `fresh` for 7 s or more after a relay in its reach had announced a block that it lacked. P8 allows 6 s.

**Causes.** Only one or two of eight relays have the block for seconds, and their ports drop the notices and polls. The others vouch for the old tip.

1. The client counted its 4.5 s from when it heard of the block.
2. A lost poll of a seldom polled relay was repeated only at its next regular time, 3 or 7 s later.
3. If the other relays announced the block within 1.5 s of the client's hearing of it, or if its relay had been silent for 8 s, it still passed for new.
4. If another relay told of it first, the silence of the relay that had had it for seconds counted for nothing.

**Fixes.**

1. A block dates from its relay's last answer without it. Relays that do not announce it within 1.5 s vouch for no longer than 4.5 s from that answer.
2. Such a poll is repeated each second, five times.
3. If the first word of a block is the answer to a poll, and polls of that relay were lost before it, no word counts for over 5.8 s from that relay's last answer. One lost poll is enough.
4. Whoever tells of a block, it may be as old as the last answer of any relay whose polls are being lost. That ends once the relay has been silent for 12 s.

**Cost.** Such a block, if it takes over 1.5 s, may show as a moment of `stale`; after a longer silence it does so at once. A few more polls.
At first the third rule held for notices too. A model tester showed that a one-way cut to one relay then gave `stale` at every block (`Staleness.NoticesOf*`).
By the fourth, a block that comes 6 to 12 s after a relay has died or been cut off shows as `stale` until it arrives. Without that end, every block would.

**The limit.** Nothing helps if no word of the block leaves its holder at all. `SilentRelay.*` plays such a run beside one in which that relay is dead.
The node receives the same bytes at the same times in both, and P8 demands `stale` in one and `fresh` in the other. It stays `fresh`, or one dead relay
would keep every client `stale` for good. A bounded `stale` would only move the wrong answer to its end.

Two ways round the fourth fix are [deadline-32](deadline-32-dated-too-late.md), and a slow mesh that loses no poll is [deadline-33](deadline-33-slow-mesh-hides-an-age.md).

**Tried.** Keeping clients off the port while the peers lack the block ([deadline-6](deadline-6-slow-entry.md)) does not end it: the mesh's own traffic overflows these ports.

**Tests.** `SeldomPolled.ARelaysBlockIsNotTakenForNewWhenItIsHeardLate`, and `SeldomPolled.NorWhenTheOthersAnnounceItRightAfterPollsWereLost`, whose six
phases fail without the second fix or without the third. `Staleness.ABlockIsAsOldAsASilentRelaysLastAnswer` fails without the fourth.

## Clients that no word reaches

fc416f10 had left these cases out of the crowds' count, and a later excuse for ports that drop half of the polls still hid them. Both are gone, and the checker has its one rule again.
Then 20 of 96 crowds at ten times their ports' load had the wrong answer.

**Cause.** The `fresh` clients had heard nothing from the holder. But most of the relays that vouched for the old tip had: a few of its heartbeats brought them the header.
They ignored a lone peer, and any heartbeat without a recent echo, and their 2 s began anew whenever the holder was unheard for a moment. The rest had heard
nothing of it for seconds, and counted stray heartbeats of others as half of the roster.

**Fix.** `Trickle` keeps what each heartbeat says. One peer that is ahead makes a relay behind if its heartbeats break off or show that it is deaf, counted from its last one without the block.
While two such peers have said nothing for 1.5 s, only peers of which over half arrive count towards half of the roster.

None of 200 on `smoothed` ports, which had nearly all cases, has the wrong answer now.

**Wrong guesses.** That any one peer that is *heard* and ahead is enough: 3 of 48 crowds still failed, and a liar that is heard well could have silenced every relay.
That it should take two breaks: the first block of an overload then gave the wrong answer in 12 of 200 crowds.
A model tester then showed three faults of the fix: a deaf holder whose heartbeats all arrived counted for nothing; a lucky run of 16 ended a peer's faintness; and one such peer beside a link with 47% loss gave a needless `isolated`.

**Cost.** A liar that mines a block and drops its own heartbeats makes its peers say that they are behind until the next block. It could already make clients `stale` by telling them.
A relay is behind at once, and not after 2 s, if a lone peer comes out of a cut with a new block.

**Tests.** `SmallCrowd.NobodyStaysFreshWhileAPortDropsAllWordOfItsBlock`, `OverflowingPort.*`, `LaggingOfFive.*`, `Lagging.OneBarelyHeardPeer*`, `Trickle.*`.
