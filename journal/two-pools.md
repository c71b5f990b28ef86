# A forecast takes two pools' word

## The problem

One pool could put a transaction before every client. So a private node's transactions leaked when its bridge took them
for announced, and a pool's double spends, which cost it nothing, cost each client 6.6 GB a day. The debt rule only bounded
the second. With two namings needed, the same double spends cost a client nothing.

A pool talks to one relay, and a relay passed on only the first mark that came with a transaction's bytes. A relay with
fewer than two pools of its own would thus have forecast little.

## How namings cross the mesh

| Option | Verdict |
|---|---|
| Count lists from two peers as two pools | One pool can talk to two relays. |
| A pool's id beside each id in the mesh's lists | No datagram more, and acknowledged. But a relay of 0.2.0 could not read those lists, and would get no transactions during an upgrade. |
| One datagram for each pool's ids | A trickle from 40 pools makes up to 40 datagrams where one does. |
| A message of its own, gathered for 100 ms | Chosen. It rides in a stream of no length, which 0.2.0 ignores in silence. |

A relay tells only the first and second naming that its own pools add, only of a transaction that it holds as public, and
not once a peer has told of two. Nothing is acknowledged: that would double the datagrams, and with more than two pools another
relay tells the same.

On `world-typical` at a tenth of its size ([method](fee-market.md#method)), 11,480 recipes were pushed before and after, one for
each client and block. The mesh's datagrams about transactions rose from 57,900 to 68,700, since in a burst all relays tell at
once. With steady transactions they rose by 8%. On real processes with blocks of 300 KB, on a host with more work than cores,
the counts were 10,349 and 10,822 before, and 9,644 and 10,525 after; with mixed fees, 11,480 both times.

## What it does not do

Two pools together can churn a forecast without bound, as they could before. Taking one spender for each coin would stop only
those who have few coins, and was not built. A network in which one pool alone sends ahead has no forecasts.
