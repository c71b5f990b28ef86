# operator-25: a leading zero made a number on the command line octal

Rank 3. **Found by** a model tester, in the planner.

**How it showed.** `010` was read as 8, so `roster remove --relay 010` meant relay 8.

**Cause.** CLI11 guesses the base from the text.

**Fix.** All five programs parse through one function, which takes leading zeros off integers.

**Test.** `Operator.BuildsARosterAndChecksItsSettings`.
