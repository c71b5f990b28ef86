# operator-5700: `tessera-plan` read 1.146 as about one

- **Found by:** a model tester of the operator's tools.
- **How it showed:** In a sheet with tabs or commas, a pool of weight `1.146` beside one of `320,5` got 0.36% in place of 78%, with exit code 0. Of the same kind: `0.3` beside `12%` counted as 0.3 to 12, and a row named `Summe` counted as a pool, which halved every share.
- **Cause:** Each cell was judged alone, and a point was suspect only with semicolons or under `nodes`. Totals were known by five English words.
- **Fix:** The column decides. `1.146` is taken only if no cell has a comma, and either another cell shows a decimal point (`0.5`) or all are of that form, so that the shares are the same either way. A column with a percent sign needs it on every number above zero. A row whose AS number and weight are the sums of the others' is refused.
- **Cost:** `12.125` beside only whole numbers is refused, until a 0 is added.
- **Test:** `Cases.plan_reads_thousands_point_as_decimal`, `Plan.JudgesANumberByItsWholeColumn`, `Plan.CountsNoTotalInAnyLanguage`.
