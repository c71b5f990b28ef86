# client-51: a gap stays open although a neighbour can fill it

**Found by** a model tester.

**How it showed.** A client told a gap in a hijack. Then its neighbour regained a way to the relays, or the client restarted beside one that had a way. It stayed `fresh`,
and did not get the blocks.

**Cause.** Only a neighbour's coming into reach withdrew a verdict, and only one of the same run. Nobody was asked again.

**Fix.** While some relay is out of reach or mute, the client asks one neighbour or mute relay about the ends of its gaps in every sixth review. A description withdraws the verdicts.

**Tests.** `Cases.gap_despite_late_neighbour` with `--restart`, `Gaps.TheyAreFilledWhen*` and `Gaps.ThoseOfAnEarlierRun*`. All failed before.
