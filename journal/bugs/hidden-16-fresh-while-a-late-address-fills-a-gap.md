# hidden-16: a pool is `fresh` while an address that had no way fetches the blocks of a gap

**Found by** a model tester.

**How it showed.** The public address reached only a relay that prunes, and the hidden line was down. The pool told a gap. When the line came back the blocks began
to come, and the pool said `fresh` while it lacked nine of ten.

**Cause.** The user's gap was sought only if some address sought a gap of its own. This one had never given the blocks up, and merely lacked them.

**Fix.** A gap is also sought while an address still lacks it, and is served by a relay that has passed it.

**Test.** `HiddenGaps.APoolIsStaleWhileAnAddressThatHadNoWayFetchesThem`, which failed before.
