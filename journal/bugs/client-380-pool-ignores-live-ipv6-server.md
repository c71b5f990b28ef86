# client-380: a pool ignored the only live listed server

- **Found by:** A model tester.
- **How it showed:** A pool with both families, no UDP and no `--bind` got no tip. The live server had only IPv6, and was listed by name or beside a dead IPv4 one.
- **Cause:** [client-179](client-179-ipv6-pool-and-listed-servers.md) chose the family by the host's routes alone.
- **Fix:** Until a server has accepted a connection, the families take turns, each until every listed server has failed in it. Attempts in the other family stop at each change.
- **Missed at first:** UDP chose its family alone, so volunteers saw both addresses once the relays answered by the other. A model tester showed that. There is now one choice for both. Stored neighbours of the other family, which were greeted for good, hear no more.
- **Cost:** A server that refuses the pool in one family, while no other accepts it there, can see its attempts in both. A pool that a server first accepts by IPv6 notes its IPv4 neighbours and says nothing to them. It turns to them once nothing has worked for 2.5 s, since to be cut off is worse than to be seen. So its first hijack can delay a block by that long.
- **Wrong guess:** That the first family may be kept for good. A model tester showed that a hijack then cut the pool off, once its listed server had gone (`Cases.tcp_start_strands_pool`).
- **Wrong guess:** Turns of a fixed length. A model tester showed that a slow name server outlasted each, and that a server which came back was as often found by IPv6.
- **Test:** `Cases.pool_ignores_live_ipv6_server`, which failed before, and `Cases.slow_names_starve_pool`, which failed with the wrong guess. `Cases.pool_shows_servers_both_families --late` failed with two choices.
- **Wrong guess:** That a relay's answer by IPv6 shows that the pool will have neighbours there. A model tester showed it cut off if the relays had IPv6 too, or if it restarted into the hijack, and a block at the hijack's start took up to 5.5 s. The IPv4 neighbours now stay in reserve while IPv6 is shown, and are stored. The turn has an exact deadline, waits while anyone answers in the shown family, and is undone if the other is no better. `Cases.tcp_start_strands_pool` failed before with each of its flags.
