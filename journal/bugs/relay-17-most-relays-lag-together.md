# relay-17: relays that lagged together stayed ready, and kept their clients `fresh`

**Found by** model testers.

**How it showed.** Two relays of three returned after the third had pruned what they lacked. They said so, yet were ready at
height 5 of 405, and their client was `fresh`. So were three of five whose clocks were three hours slow.

**Cause.** Unless most peers were ahead, a relay was behind only if it had every block of a better branch, with its header accepted.

**Fix.** Two peers that are ahead are enough. So is one whose headers prove over 100 blocks that the relay lacks, or a fork below
its oldest block, and one whose tip is early by a clock that the relay's own chain or a second peer shows to be slow.
A minority on a branch that the relay has rejected does not count. The file `rejected` remembers those, since the block at fault may
be pruned by the next start.

**Cost.** Two lying peers can make a relay say that it is behind, where it took most. It still serves every block.
So can two whose clocks are hours fast, once they hold a block from the future, until the chain has as much work. That is the
mirror image of three slow clocks, and cannot be told from it.

**Wrong guess.** That a chain whose median time is ahead of the clock shows it to be slow. A model tester made four sound relays behind
with one fast peer and times five minutes ahead. It now takes an hour.

**Limit.** A lone peer cannot be told from a liar if it has no headers that link its tip to the relay's chain, or if every other clock is slow and
the chain does not show it.

**Tests.** `Cases.most_relays_lag_together`, also `--clock`, `Lagging.WhenMostClocksAreHoursSlowAndOnePeerGoesOn` and
`Lagging.WithASlowClockBesideAPeerWhoseDiskIsFull` failed before. `--invalid` and `Lagging.NotBy*` guard the other side.
