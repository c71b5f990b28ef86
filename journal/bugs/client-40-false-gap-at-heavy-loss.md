# client-40: a false `gap` on a path that loses just under half

**Found by** a model tester.

**How it showed.** One relay prunes, or has a full disk, and the other keeps all. Of 32 returning clients, 24 told gaps at 48% loss, 7 at 42% and one at 35%.

**Cause.** A holder had failed once a question to it had been open for 10 s. That time also ran while `Questions` or `Egress` held the repeats back, as they do
under loss. And with its polls lost, the holder could seem out of reach for 10 s, which a first fix missed.

**Fix.** A holder in reach defaults only after 48 unanswered questions that really left. Where questions are being lost, it has 60 s to come into reach or to
send what it has described. See [giving up](../giving-up.md).

**Cost.** A relay that ignores questions delays a true gap by 12 to 34 s, and not by 10.

**Tests.** `Cases.heavy_loss_gives_false_gap`, `GivingUp.QuestionsThatNeverLeftCountForNothing`, `GivingUp.OnALossyLine*` and `GivingUpUnderLoss.*`. They failed before, the last in 4 of 8 seeds.
