# operator-32: `roster export` and `roster unsigned` dropped the `[[server]]` tables

**Found by** a model tester.

**How it showed.** The manual's steps for a change begin with `roster export`, and end by putting the result in place of the relay's file. The servers
were then gone, and a newcomer with that file and no UDP stayed `stale`.

**Cause.** Both printed the signed roster, of which the servers are no part.

**Fix.** Both add the servers of the file that they come from. For `export` that is the relay's own, as it was last loaded.

**Test.** `SignedRoster.APrintedRosterKeepsTheServersOfItsFile`.
