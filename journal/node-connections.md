# Connections to a node

**Problem.** A connection for each call, closed by the caller, allows 28,000 calls a minute to another host ([bridge-27](bugs/bridge-27-calls-use-up-ports.md)).
Reuse brings a race: the node may close an idle connection just as a call leaves. The caller then cannot tell whether the node acted, and the bridge passes on calls that pay.

| Option | Verdict |
|---|---|
| Reuse, and repeat any call that got no answer | A node that dies after paying is asked to pay again. |
| Reuse, and repeat only if TCP shows that the call was not read | A reset after reading looks like one before. A proxy acknowledges what the node never sees. |
| No reuse, and reset each connection | It frees the ports, but every call costs a handshake, and the node sees an error for each. |
| **Reuse only for calls that may be repeated** | Chosen. Any other call asks the node to close its own connection first, which leaves the caller's port free. |

The first three were judged by reasoning, and not built. A method that `rpc::is_repeatable` does not know costs a handshake, and nothing else.
`submitblock` counts as repeatable, as its callers already repeat it.

**Measured,** in real time, with a Node.js mock behind a veth, one run each:

| | Before | After |
|---|---|---|
| 30,000 reads in batches | 36 s and 1,768 failed, in the finder's run | 2 s, none failed, no port in TIME_WAIT |
| 1,000 reads and 1,000 payments, with 200 ports | 1,800 failed | None failed; 1 connection and 1,000 |
| The same, with each third call closing its connection | | None failed; 400 and 1,000 connections; 1,000 payments |
