# The journal

Each entry tells of one decision: the problem, the options with their numbers, and what failed. [The bugs](bugs/README.md) have a list of their own.
An entry is as it was written, so the module's header has today's constants. The states below are model-labelled, from the entries' own notes and those of their successors.

## Designs

| Entry | State |
|---|---|
| [A branch larger than the submitter's memory](submit-window.md) | Current |
| [A client that is easy to get](client-build.md) | Current |
| [A disk error is not damage](disk-errors.md) | Current |
| [A forecast takes two pools' word](two-pools.md) | Current |
| [A hidden address as a second client](hidden-address.md) | Current |
| [A hidden address without the wait](hidden-at-once.md) | Taken out |
| [Heard is not reached: the last clients at full size](heard-is-not-reached.md) | Current |
| [A hijack's last clients: hedges, the onset, and liars](hedging.md) | Current |
| [A quick check of everything](ci.md) | Current |
| [A relay that cannot keep up](behind.md) | Current |
| [A relay with a long backlog](backlog.md) | Current |
| [A relay with five to ten times the clients](many-clients.md) | Current |
| [A relay's memory for each block](memory-per-block.md) | Current |
| [A run of blocks on the lanes](runs-of-blocks.md) | Current |
| [A serving port among strangers, on a slow line, and on a budget](serving-port.md) | Partly replaced: [daily-budgets](daily-budgets.md) |
| [A signed move when every prefix is taken](signed-move.md) | Current |
| [A signed word for every block](signed-words.md) | Current |
| [A steady flow, and a crowd's return](steady-flow.md) | Current |
| [A swarm that measures the relays and not itself](swarm.md) | Current |
| [Between a pool and its node, nothing that waits may keep a block out](pool-to-node.md) | Current |
| [Charging the mesh's upkeep to the port](upkeep-on-the-port.md) | Partly replaced: [line](line.md) |
| [Checking neighbours in the simulator](simulated-chains.md) | Current |
| [Clients with no UDP](tcp.md) | Current |
| [Coins on disk, and a view for each block](coin-database.md) | Current |
| [Connections to a node](node-connections.md) | Current |
| [Counting who has signed a block](signed-blocks.md) | Current |
| [Crowds in the simulator](crowds.md) | Current |
| [Detours that cannot flood the mesh](detours.md) | Current |
| [Difficulty that only the validator knows](validators-difficulty.md) | Current |
| [Encrypting what is sent ahead](sending-ahead.md) | Current |
| [Everything is a byte range](byte-ranges.md) | Current |
| [Fetching a coin snapshot](snapshot-transfer.md) | Current |
| [Filling instant templates](filled-templates.md) | Current |
| [Following a forecast only while it gains](forecasts-that-gain.md) | Current |
| [Forecasts](forecasts.md) | Partly replaced: [two-pools](two-pools.md) |
| [Forecasts under mixed fees, steady transactions and races](fee-market.md) | Current |
| [Framing and sending blocks](serving.md) | Partly replaced: [standing-requests](standing-requests.md) |
| [Freshness and blocks over a chain of neighbours](neighbour-chain.md) | Current |
| [From one pool's block to another's new work](pool-to-pool.md) | Current |
| [From the bridge to the node: compact blocks, `submitblock`, and true service bits](bridge-to-node.md) | Current |
| [Fronts](fronts.md) | Current |
| [Growing the datagrams after a release](upgrades.md) | Current |
| [Handing a signed roster on](signed-rosters.md) | Current |
| [Header sync, and one table of blocks and holders](tracking.md) | Partly replaced: [standing-requests](standing-requests.md) |
| [Heads that combine, and what coding costs](heads.md) | Current |
| [Herds through neighbours](herds.md) | Replaced: [stripes](stripes.md) |
| [Hosts as they come](hosts.md) | Current |
| [How a client learns what is dark](dark-mining.md) | Replaced: [signed-blocks](signed-blocks.md) |
| [How a pool gets a block of which everyone lacks much](pools-in-a-herd.md) | Current |
| [How blocks and coins are stored](store.md) | Partly replaced: [coin-database](coin-database.md) |
| [How large a demo a machine can run](demo-size.md) | Current |
| [How much neighbours and spare prefixes can reach](reach-model.md) | Current |
| [Instant templates](instant-templates.md) | Current |
| [Juniors go by arrival while their queue is short](juniors.md) | Current |
| [Lanes under a hijack](lanes-under-a-hijack.md) | Current |
| [Lanes: pushing blocks through standing parents](lanes.md) | Current |
| [Late transactions, small ports and the last follower](late-transactions.md) | Current |
| [Letting operators see a hijack, and late blocks](seeing-the-network.md) | Current |
| [Making parsing and validation fast](validation.md) | Current |
| [Neighbours in the lab](lab-neighbours.md) | Current |
| [Old blocks through a volunteer](old-blocks-by-volunteers.md) | Current |
| [One budget for all that a client asks](send-budget.md) | Current |
| [One controller for each line](line.md) | Current |
| [One estimator for a path](path-estimator.md) | Partly replaced: [line](line.md) |
| [One order of service](order-of-service.md) | Partly replaced: [standing-requests](standing-requests.md) |
| [One queue and one lease for uploads](upload-lease.md) | Partly replaced: [standing-requests](standing-requests.md) |
| [One record of what was delivered](deliveries.md) | Current |
| [One sync before an announcement](one-sync-before-announcing.md) | Current |
| [One way to write durably](durable-writes.md) | Current |
| [One-way paths](one-way-paths.md) | Current |
| [One-way paths and hidden addresses in the planner](one-way-model.md) | Current |
| [Our own ECDSA arithmetic: three times as fast, and removed](signature-lanes.md) | Tried and dropped |
| [Owned stripes and held requests](stripes.md) | Replaced: [lanes](lanes.md) |
| [Pacing a port by loss](loss-feedback.md) | Partly replaced: [line](line.md) |
| [Pages through neighbours](pages-through-neighbours.md) | Current |
| [Polling every relay within 4 s, also when it is crowded](crowded-polls.md) | Current |
| [Polling less, and asking less when late](polls.md) | Partly replaced: [send-budget](send-budget.md) |
| [Pool to pool: less work, and a core for each thread](pool-to-pool-cores.md) | Current |
| [Pool to pool: overlapping the steps](pool-to-pool-overlap.md) | Current |
| [Pull as the repair](simpler-pull.md) | Partly replaced: [line](line.md) |
| [Reloading, and who reads the files](reload.md) | Current |
| [Repair data, or asking again](repair.md) | Partly replaced: [standing-requests](standing-requests.md) |
| [Repeats behind a shaper](repeats-behind-a-shaper.md) | A patch, not merged |
| [Requests that stand](standing-requests.md) | Partly replaced: [line](line.md) |
| [Saying why a client is not fresh](reasons.md) | Current |
| [Scenarios in virtual time](virtual-time.md) | Current |
| [Scoring placements against every attacker](placement-search.md) | Current |
| [Several relays for a fetch, or one](relay-choice.md) | Replaced: [standing-requests](standing-requests.md) |
| [Sharing a submitter's uplink](uplink.md) | Replaced: [upload-lease](upload-lease.md) |
| [Slow or silent is not gone](slow-is-not-gone.md) | Current |
| [Spare lanes, the order of sending, and a narrower head](spare-lanes.md) | Current |
| [The last clients of large blocks](last-clients-of-large-blocks.md) | Current |
| [Spending a volunteer's budget evenly](daily-budgets.md) | Current |
| [Starting near the tip](starting-near-the-tip.md) | Current |
| [Telling a pool where it stands, and what it gains](standing.md) | Current |
| [The chain in order](ordered-stream.md) | Current |
| [The client's disk: durable before it is printed, and off the receiving thread](client-runner.md) | Current |
| [The first and the last round trips of a whole block](last-round-trips.md) | Current |
| [The gate](gate.md) | Current |
| [The lab on many hosts](many-hosts.md) | Current |
| [What `null` promises beside a hidden address](null-beside-a-hidden-address.md) | Current |
| [What makes a transaction public](public-transactions.md) | Current |
| [What may use a hidden line](hidden-lines.md) | Current |
| [Where the time goes](where-the-time-goes.md) | Current |
| [The lab's network, and when a run is void](lab-network.md) | Current |
| [The last clients](tail.md) | Replaced: [standing-requests](standing-requests.md) |
| [The node bridge stores no blocks](node-bridge.md) | Current |
| [The ordered stream's file](ordered-stream-records.md) | Current |
| [The restart rule and its rival](restart-rule.md) | Current |
| [The safe height](safe-height.md) | Partly replaced: [signed-blocks](signed-blocks.md) |
| [The server for pool software](pool-rpc.md) | Current |
| [The simulator, and what it found](simulator.md) | Partly replaced: [send-budget](send-budget.md) |
| [The stream by HTTP](api.md) | Current |
| [The timers that make a client send, and the bound on what it sends](timers.md) | Current |
| [The way up in a hijack](way-up.md) | Current |
| [The whole network, and blocks that overlap](whole-network.md) | Current |
| [Tickets without addresses, and no ring between the two paths](wire-sessions.md) | Current |
| [Trains between clients pass in memory](swarm-in-memory.md) | Current |
| [Transactions for a node that is cut off, and blocks from a node before it has validated them](bridge-to-cut-off-node.md) | Current |
| [Transactions in a rival's recipe: no gain](rival-recipes.md) | Tried and dropped |
| [Two bridges behind one address](two-bridges.md) | Current |
| [What a block costs a real client](cost-of-a-block.md) | Current |
| [What a client costs a relay](relay-costs.md) | Current |
| [What a client costs the lab](cost-of-a-client.md) | Current |
| [What a client's turn costs in the real lab](cost-of-a-turn.md) | Current |
| [What a full node's answer proves](external-validator.md) | Current |
| [What a volunteer pays for a block on its way up](carrying.md) | Current |
| [What proves a client fresh](freshness.md) | Current |
| [What rogue neighbours cost at scale](rogues.md) | Current |
| [What the checker may assume](checker.md) | Current |
| [When a block is given up](giving-up.md) | Current |
| [When the lab is short of cores](short-of-cores.md) | Current |
| [Where a carrier sends](next-hops.md) | Current |
| [Where a pool's second address goes](second-address.md) | Partly replaced: [hidden-address](hidden-address.md) |
| [Where the time went, and the floor beside it](where-the-time-went.md) | Current |
| [Whether the client's header tree should grow downward in place](one-header-tree.md) | Current |
| [Whether the rest of hidden-6 has a fix](hidden-6-limits.md) | Current |
| [Which relay prefix is lost](lost-prefixes.md) | Current |
| [Who stages the herd: the client or the relay](staging.md) | Replaced: [standing-requests](standing-requests.md) |
| [Who waits when the port is full](seniority.md) | Replaced: [order-of-service](order-of-service.md) |
| [Whom a client knows](neighbour-directory.md) | Partly replaced: [stripes](stripes.md) |
| [Whom a client watches, and what it sends under attack](chatter.md) | Current |
| [Whose block it is](whose-block.md) | Current |
| [Why herds on lanes were slow in real time](herds-on-lanes.md) | Current |

## Measurements and reviews

Each is of the commit that it names. [Performance](../docs/performance.md) has today's figures.

- [The baseline](baseline.md)
- [Judging `safe_height` by the true mining power](true-power.md)
- [A relay whose floor is restored with its data](restored-floor.md)
- [Suspected faults of the bridge that were none](suspected-faults-of-the-bridge.md)
- [What the fixes after 351a803d cost](cost-of-the-fixes-0.5.0.md)
- [What the fixes of 0.4.0 cost](cost-of-the-fixes.md)
- [Tests that had been eased](eased-tests.md)
- [What timing the edges found](edge-timings.md)
- [The figures of 0.1.0](figures-0.1.0.md)
- [Figures up to release 0.4.0](figures-0.4.0.md)
- [The figures of 7a14ef36](figures-0.5.0.md)
- [The figures of 0.6.0](figures-0.6.0.md)
- [What lanes gained and lost at full size, in real time](figures-with-lanes.md)
- [A first use, from the manual alone](first-use.md)
- [Full-size runs with neighbours and forecasts](full-size-runs.md)
- [Work that grows faster than its input: a second reading](inputs.md)
- [The herd against nginx](nginx-comparison.md)
- [How large the policy code is](policy-size.md)
- [One-way paths and hidden addresses, at full size and on separate machines](pools-under-attack.md)
- [The record of 0.5.0](record-0.5.0.md)
- [The record of 0.6.0](record-0.6.0.md)
- [The cases and a soak under sanitizers](sanitizers.md)
- [The promises on separate machines](separate-machines.md)
- [Stripes under a hijack, among rogues and on thin ports](stripes-under-attack.md)
- [What a tester tried of 0.6.0](trials-0.6.0.md)
- [Holds, hijacks, lanes and drains, tried as a user](trials-as-a-user.md)
- [The tuning of release 0.4.0, in one place](tuning-0.4.0.md)
- [Virtual time against real time](virtual-against-real.md)
