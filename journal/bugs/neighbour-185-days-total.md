# neighbour-185: a restart inflated the day's total, and a clock's step reset it

**Found by** a model tester.

**How it showed.** A volunteer that had sent 3 KB under a huge budget restarted with the default,
showed 100 GB, and served nobody.

**Cause.** The total was stored rounded up to a thousandth of the limit. And any other date began a
new day.

**Fix.** It is rounded by under a hundredth of itself. The day before begins no new one.
A clock that was further behind resumes the total when it returns.

**Tests.** `Serving.TheStoredTotalDoesNotGrowWithTheBudget`,
`SpentBeforeARestart.AClockThatStepsBackOverMidnightBeginsNoDay`.
