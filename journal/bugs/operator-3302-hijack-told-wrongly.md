# operator-3302: a hijack that grew, or was ended by a move, was told wrongly

- **Found by:** a model tester, by the manual, among BIRD routers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a move, the incident named the new prefixes, and the hijacked ones were gone. | Its blame was renewed from the roster of the moment. | A relay keeps the prefixes by which it was first named. | `Blaming.AMoveThatEndsTheHijack…` |
| When the hijack grew to all prefixes, the first became `unknown`, and its alert ended. | Only clients that reach a relay had a say. | Where that leaves too few, a loss stands that clients had for a report's period before their cut. | `RelayPaths.ALossStands…`, `.NotSoOne…` |
| A pool with six of ten blocks had 5% in `incidents`, and 60% at the clients. | The first hundred blocks of the chain's past counted. | Those from before any pool's client was heard do not. | `Shares.TheChainsPast…` |
| `on_incident` ran for an end with no beginning, once in `Cases.operators_see_a_hijack`. | A relay that stopped just after an incident began had stored it as told. | A record has as untold what nobody has taken. | `Blaming.AnIncidentThatBeginsJustBeforeAStop…` |
| The text of `status` showed nothing of a hijack. | | It has a row `network`. | `Cases.deposits_held_beside_a_liar` |
