# client-2: the tip fell across a clean restart

**Found by** a model tester.

**How it showed.** After an absence of 11,000 blocks, a client printed the newest tip, and its next start one
thousands lower.

**Cause.** When older headers came before the first tip, the header file was written anew with the whole chain
counted as a side branch, of which it keeps 10,079 headers. Later tips had no parent in the file, and loading
dropped them. A tip on any other branch that had been left out was lost in the same way.

**Fix.** The chain of the best header is kept whole. The writer remembers what it left out, and writes the
file anew before a tip that needs it. From a file with such a hole, the stored tip is not repeated if `memory`
knows of more work, and no lower tip is told.

**Cost.** None measured.

**Tests.** `Cases.long_absence_then_tip_falls`,
`ReporterTest.ATipOnABranchThatTheStateHadLeftOutIsStoredWithIt`.
