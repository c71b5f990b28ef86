# What makes a transaction public

**The problem.** The bridge took each peer of a node for a stranger who is told of everything, unless the node said otherwise. Each exception was found by a leak: [a peer that had left](bugs/bridge-127-public-after-last-peer.md), [one that takes only blocks](bugs/bridge-1200-blocks-only-peer.md), [a fee filter that is not listed](bugs/bridge-5204-fee-filter-unreported.md), and [the pool's own second node](bugs/bridge-5205-second-node-is-no-stranger.md).

**The rule** is in `publicity.h`, and asks for proof instead. Each field that it needs must be there, and say the right thing. A unit test takes out each in turn.

| Option | Why not |
|---|---|
| Count a missing filter as unknown, and leave out the addresses of `--node-rpc` | A node's RPC address is seldom its peer address, and the pool may have nodes that the bridge does not know. |
| Let the operator name the pool's peers | The default would still leak. |
| Count any outbound peer | A spare node is just what an operator gives to `addnode`. |
| Read btcd's `feefilter` too | btcd's list does not say which peers the operator has named. |
| Take a high fee, or two pools' word, as proof | Both leaks had two pools, and a private transaction may pay well. |
| Demand the proof of every node, as before | One node that tells strangers makes it public. A node that is cut off would also silence the others. |

**What it costs.** A pool with bcoin or btcd sends nothing ahead by default, nor does one whose node has only named peers. Its blocks upload whole unless it sets `--send-templates` or `--send-all-transactions`. A forecast needs two pools with Bitcoin Core. For a minute after a node's start nothing is public, and as a rule neither is what the node's own user sends, since the bridge reads that before a peer has fetched it.

**Not tried.** No real Bitcoin Core was run. The fields follow its RPC documentation as of version 21, from memory, and a wrong name would make transactions private, not public.

**The stand-ins changed.** The tests' stranger had only an agent and `relaytxes`, which is what bcoin reports. It now has Bitcoin Core's fields, and a node has two.
