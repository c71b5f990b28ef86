# client-3901: a block that every relay had lost drew two storms

- **Found by:** `Seed.AClientIsFreshAgainAfterARelayHasLostTheOnlyCopyOfItsTip`, seed 1011201632 of `--rogues`, after a change of timing.
- **How it showed:** The one server that still reached the relays carried 1,792 datagrams beyond 500 a second, where 700 are allowed.

| Cause | Fix | Beyond the rate, with that alone |
|---|---|---|
| A request was withdrawn for a cheaper supplier, but the next choice also counts failures, and fell on the same one. So it was sent anew at every turn, up to 900 times a second. | It moves only to one that would be chosen. | 1,005 |
| A server that was asked about a block which it lacked too asked upward for the word, by four ways, ten times a second. | It asks only about blocks that it has had. Its own questions bring the words on the rest. | 947 |

With both it is 288. All figures are of virtual time.

- **Not done:** Clients still ask for such a block, and for the relays' extents, until the chain has made up its work.
- **Test:** That one.
