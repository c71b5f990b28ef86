# client-38: an old tip that is heard first makes a returning client owe all since

**Found by** a model tester.

**How it showed.** One relay was dead or cut off far behind. A bridge, or a `follow` whose tip's file was gone, restarted at the tip. It fetched
every block since that relay's tip again, and told old gaps again. Behind a neighbour, with relays that prune, it stayed `stale`.

**Cause.** Such a client starts with no tip, and the first that it heard decided where its chain had forked, even one far down that very chain.

**Fix.** A tip with less work than the client has had decides nothing. It starts from the stored header with that work.

**Cost.** None known.

**Test.** `CompleteWork.AnOldTipThatIsHeardFirst*`, which fails without the fix. The tester's two scripts with pruning relays pass too.
