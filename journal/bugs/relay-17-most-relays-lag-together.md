# relay-17: relays that lagged together stayed ready, and kept their clients `fresh`

**Found by** model testers.

**How it showed.** Two relays of three returned after the third had pruned what they lacked. They said so, yet were ready at
height 5 of 405, and their client was `fresh`. So were three of five whose clocks were three hours slow.

**Cause.** Unless most peers were ahead, a relay was behind only if it had every block of a better branch, with its header accepted.

**Fix.** Two peers that are ahead are enough. So is one whose headers prove over 100 blocks that the relay lacks, or a fork below
its oldest block, and one whose tip is early by a clock that the relay's own chain or most clocks show to be slow. Other early tips count only if most peers have them.
A minority on a branch that the relay has rejected does not count. The file `rejected` remembers those, since the block at fault may
be pruned by the next start.

**Cost.** Two lying peers can make a relay say that it is behind, where it took most. It still serves every block.

**Wrong guess.** That a chain whose median time is ahead of the clock shows it to be slow. A model tester made four sound relays behind
with one fast peer and times five minutes ahead. It now takes an hour. Likewise that two peers with an early tip are enough: two fast clocks of five did the same.

**What was left.** If most clocks were hours slow and the chain did not show it, the relays stayed ready. So they did beside a lone peer
with no headers that link its tip to their chain. Each looks just like a run in which the peer is wrong.

**Second fix.** In doubt the relay says that it is behind. An early tip counts if its holder's own clock finds it timely. A lone peer
whose tip is early or unlinked is believed for as much work as the tips that it has shown have themselves. So one liar must mine a
block for each block that it keeps the others behind, and cannot do so for good. See [the options](../behind.md#doubt).

**Its cost.** Relays with fast clocks that take a block from the future make the others behind, until the honest chain has as much
work. That reverses the second wrong guess above: `--fast` now expects what `--clock --gap` does.

**A limit.** An emptied relay has lost its record of rejections, and says that it is behind a pruning peer on an invalid branch. It
sees what a stranded relay does, and gives the cautious answer. That takes a branch of over 100 blocks, and its peers stay ready.

**Tests.** `Cases.most_relays_lag_together`, also `--clock` and `--clock --gap`, `Lagging.WhenMostClocksAreHoursSlowAndOnePeerGoesOn`,
`Lagging.WithASlowClockBesideAPeerWhoseDiskIsFull`, `Lagging.WhileOnePeersClock*` and `Lagging.ByOnePeerWithNoHeaders*` failed before.
`--fast` and `--invalid --emptied` are the runs that look the same. `--invalid` and `Lagging.NotBy*` guard the other side.
