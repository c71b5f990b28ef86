# client-1607: two reasons for `stale` named the wrong cause

- **Found by:** a model tester.
- **How it showed:** A client whose roster lacked the network's rule of difficulty said `block_overdue`. One that reached a lagging relay only through a server said `no_answer`. In both cases `stale` itself was right.
- **Cause:** Only the overdue tip's header was checked, and that has an unknown parent once an ancestor is refused. The attestation of a relay that is behind proves nothing, and was dropped with its reason.
- **Fix:** A refused header's verdict is kept until the client is fresh again, and the reason is `other_chain` with the rule that was broken. The chain notes which relays have attested that they are behind.
- **Wrong guess:** That the second needed a new field. The attestation already had the peers' work.
- **Tests:** `Cases.roster_lacks_a_rule` and `Reasons.OrOneThatIsHeardOnlyThroughAServer`. Both failed before the fix.
