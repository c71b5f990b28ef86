# client-59: an unsigned notice made a block wanted

**Found by** a model tester, reading a change that no release has.

**Cause.** So that a poll could not overtake a recipe, the block of a `RecipeNotice` or a `RivalNotice` was treated like that of a manifest. But the first's signature was not checked
on that way, and the second has none. Whoever held a front's keys could so add a block with real work that no relay had validated. By the code, one with more work became the announced tip.

**Fix.** A recipe's announcement must be validly signed, and a rival must be among the side blocks of its relay's signed announcement.

**Test.** `Forecasts.ANoticeWithoutASignatureMakesNoBlockKnown`.
