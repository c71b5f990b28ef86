# client-40: a false `gap` on a path that loses just under half

**Found by** a model tester.

**How it showed.** One relay prunes, or has a full disk, and the other keeps all. Of 32 returning clients, 24 told gaps at 48% loss, 7 at 42% and one at 35%.

**Cause.** A holder had failed once a question to it had been open for 10 s. That time also ran while `Questions` or `Egress` held the repeats back, as they do
under loss. And with its polls lost, the holder could seem out of reach for 10 s, which a first fix missed.

**Fix.** A holder in reach defaults only after 48 unanswered questions that really left. Where questions are being lost, it has 60 s to come into reach or to
send what it has described. See [giving up](../giving-up.md).

**Cost.** A relay that ignores questions delays a true gap by 12 to 34 s, and not by 10.

**Tests.** `Cases.heavy_loss_gives_false_gap`, `GivingUp.QuestionsThatNeverLeftCountForNothing`, `GivingUp.OnALossyLine*` and `GivingUpUnderLoss.*`. They failed before, the last in 4 of 8 seeds.

## A holder that was answering

The case still failed in about one run of seven. Of 32 runs with a trace, one did.

**Cause.** The holder was in reach and answered questions, but two of its hundreds of downloads stood still for 10 s. That discredited it, and all that it had described was given up at once.
Two tests that should have excused it both sat at their thresholds:

- Each description counted as two answers. So 163 repeats stood against 505 answers, just under the third that makes a path lossy.
- A path that brought half of its last replies or less counted as trickling, which at 48% loss is a matter of chance.

**Fix.** A relay that has lately supplied any block that another denies defaults on none. An answer counts once, and a path trickles only at a quarter.
A holder has six times the time or the questions wherever loss may be the cause: also while its present question takes repeats, and while it is out of reach although its peers hear it.
A new block that slips through no longer begins the wait again, so the narrow path of `Gaps.*` lets small blocks pass again.

**Cost.** While a relay that runs is out of reach, a client without neighbours waits 60 s for a true gap, as one with neighbours did, and not 10 s.

**Tests.** `GivingUp.ARelayThatSuppliesOneBlockAfterAnotherDefaultsOnNone`, `GivingUp.ARelayThatRunsMayBeOutOfReachForAMinute` and
`GivingUpUnderLoss.TheOnlyBlockThatIsLackingMayStandStillForLong` fail every time without the fix. The case passed 48 of 48 runs, 16 at a time.
