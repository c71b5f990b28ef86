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

**Still open.** A lone peer cannot be told from a liar if it has no headers that link its tip to the relay's chain. If most clocks are hours slow
and the chain does not show it, as after hours without a block, a relay sees just what it would if the few were fast, and stays ready.
`--clock --gap` is expected to fail. The first fix passed that form, and failed `--fast`.

**Tests.** `Cases.most_relays_lag_together`, also `--clock`, `Lagging.WhenMostClocksAreHoursSlowAndOnePeerGoesOn` and
`Lagging.WithASlowClockBesideAPeerWhoseDiskIsFull` failed before. `--invalid`, `--fast` and `Lagging.NotBy*` guard the other side.

**Open, and brought by the fix.** A model tester found that an emptied relay, which has lost its record of rejections, counts itself behind a lone pruning peer on an
invalid branch (`--invalid --emptied`, expected to fail). It cannot tell that from being stranded. The fix stays, since a false `fresh` is worse.
