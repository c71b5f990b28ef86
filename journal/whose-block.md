# Whose block it is

Two things depend on whether a block is a pool's own: whether it may leave from a hidden address, and the pool's share of the mining power.
A block that pool software gives to `--rpc` is. Of a block that the pool's node shows, nothing says so ([the argument](hidden-6-limits.md)).

## What was tried

| Way | What happened |
|---|---|
| Every block of the node's is the pool's | Any peer of the node could expose the address (hidden-6). A pool that mined 1 of 60 blocks was shown with all mining power (operator-620). |
| A guess by the coinbase's payees, in 0.5.0 | It needed two blocks since the start, and was wrong both ways: for a shared payee (hidden-404), for a pool whose payees change (operator-620), and for anyone who copies a coinbase. |
| Say what is known, and have the operator choose | Chosen. |

## The rule

- **Hidden addresses.** The pool's blocks are those given to `--rpc`, and their ancestors. The newest 256 hashes are stored, and ancestors are traced from the headers that a node lists.
  `--trust-node-blocks` adds the nodes' blocks. With neither flag no block could ever leave, so the bridge refuses to start. A block that would have left but for this rule raises `kept_in`.
- **Shares.** An offer says `mined`, `unknown` or `passed_on`. The first counts toward both ends of the pool's share, the second toward the upper end, and the third toward neither.
  Alerts use the upper end, so a pool that claims nothing still raises one. `--trust-node-blocks` claims nothing: it says what the operator will risk, and not who mined.

`unknown` has the mark that 0.5.0 had for "unclaimed", so relays and bridges of both releases understand each other on the path that is timed.

## Weighed, and not done

- **An upper end with every block that no pool claims.** It is a true bound, but where a third of the miners have no key, each tiny pool's silence would be a critical alert.
  It is now a third figure, and alerts go by an estimate ([operator-1606](bugs/operator-1606-share-misses-unclaimed-blocks.md)).
- **Storing the pool's blocks whole.** A restart could then send them without the node. But the node is given each at the same time, and 4 MB would have to be synced for each.

## Cost

A pool whose software falls back on its node, as while the bridge restarts, has that block kept in during a hijack unless it gives the flag. It is told so within about 6 s.

Since [hidden-5306](bugs/hidden-5306-stranger-or-invalid-block-exposes.md) the caller needs a password. [What `null` promises](null-beside-a-hidden-address.md) covers a kill.
