# Suspected faults of the bridge that were none

Each ran once on 0.6.0, with real relays, a real bridge and a stand-in node, in real time.

| Suspicion | Run | Result |
|---|---|---|
| `null` may mean that only the node has the block, and the bridge offers it for only a minute. | The relays were cut off, `submitblock` got `null`, and the cut lasted 75 s more. | Both relays had the block 2.0 s after the cut. The bridge gives them whatever its node's chain has. A block beyond the 256 MB that may be on their way takes the same road; that was not run. |
| A pool [kept an instant template for 5.8 s](record-0.6.0.md), though its node had the parent after 2.6 s. | Four blocks came within 0.3 s, and the node took 2.6 s for each. | The pool kept the first for 5.6 s, so full cores were a wrong guess. Its long poll waited for the newest tip, as the manual says. From 2.6 s on it mined on its own node's word, and all that the node could give was outdated too. |
| A silent node stands by its last word on a password. | The node's packets were dropped, and it withdrew a password. A block came at once, or after 7 or 12 s. | That password got the instant template at once, and nothing after 7 s. The bridge cannot tell such a node from one that validates. But the template holds only a public block, and transactions that were read before the silence, when that password could read them too. |

**Not run.** Filled templates on Bitcoin Core, which the tests do not have. A node's `blockmaxweight` is still ignored, since no call states it. A valid block that was once logged as "discarded before", beside two bridges and a bcoin that was catching up, is not traced.
