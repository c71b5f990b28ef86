# neighbour-12: one relay's list could replace every neighbour that had failed

Rank 2. **Found by** a model tester, by reading.

**How it showed.** Only in the test below. If a hijack silenced a client's neighbours for a while and left it a lying relay, that relay's list took all their places.

**Cause.** `place_for` gave a failed neighbour's place to any newcomer, ahead of the rule that no relay's list takes from a shorter one.

**Fix.** A relay's list replaces its own failed entries first, and others' only until it has half of the places, the longest list's first.

**Cost.** A client that reaches one relay for good, and whose other neighbours have all gone, has 12 far ones and not 24.

**Test.** `Neighbourhood.OneRelayReplacesOnlyHalfOfThoseThatAHijackHasSilenced`.
