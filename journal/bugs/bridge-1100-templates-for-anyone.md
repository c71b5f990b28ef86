# bridge-1100: any local caller could read a pool's templates

- **Found by:** a model tester.
- **How it showed:** A request with no password, as a web page can make a browser send, got a template with an unannounced transaction.
- **Cause:** Without `--rpc-credentials`, 18 calls were given the bridge's own credentials. The list took a template for something that the node tells its peers.
- **Fix:** The list is gone, and only `submitblock` has the bridge's credentials. Instant answers are kept for each caller, by a digest of its credentials, and end when a node denies it a template. Every HTTP server refuses a request with an `Origin`, which a browser puts on each POST. A check of `Host` would add nothing to that, and would refuse honest names.
- **Not chosen:** To let the first node's password open the spare. That gives a caller what the spare would refuse it. The bridge warns at its start if the nodes' passwords differ.
- **Limit:** A caller whose password the node has just withdrawn can get an empty instant template, until its first call reaches a node. Templates with transactions would need more than that.
- **Also:** `--rpc-credentials` was read only once, so it could not be a cookie file.
- **Tests:** `Cases.rpc_port_shows_templates_to_anyone`, in which strangers got 48 answers before. `Templates.OnlyACallerThatANodeServesIsLentAnything`, `PoolServer.WithoutAPasswordOnlySubmitblockGetsTheBridgesCredentials` and `PoolServer.ItsPasswordMayBeACookieThatComesLateAndChanges`.
