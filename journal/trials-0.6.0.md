# What a tester tried of 0.6.0

A model tester that wrote none of these features ran each on real processes, in real time, on three
shared cores. Each result is of one run unless it says otherwise. No real Bitcoin Core and no lying
relay took part. The liars were neighbours, nodes and pools.

## The fixes of the known bugs

These are of 3ab5f293. The reproductions were written against 8be38202, and are outside the project.

| What | Result |
|---|---|
| The 26 reproductions of wrong answers and stopped delivery, and their 3 variants | All pass but one. That one's roster lacks `difficulty = "validator"`, and it passes with the key. At 82a8bae5 and 8922cbe5 the 26 gave the same. |
| 261 runs of older reproductions | 244 pass. The others are in the next table. |
| Data of 8be38202: three relays, one of them killed, an ordered follower and a pool's bridge | It opens whole, one relay at a time. The stream's `seq` and the report go on. |
| Clients of 8be38202 | They get blocks directly and through a new server, keep their forecasts, and submit. |
| Listening ports behind an MTU of 1,280 with no ICMP | 900 KB pass `--rpc` and ZeroMQ, and the metrics come, on an address, `0.0.0.0` and `[::]`. On 8be38202 none did. |
| The floor on a full tmpfs or ext4, through three restarts | Five of six forms stay `fresh`. With a log of 8be38202 and the last byte taken by another file, both relays were silent, said why, and came back with room: see [store-640](bugs/store-640-full-disk-with-one-log.md). |
| Sixteen odd ids of long polls, beside bcoin's own answers | Ten agree. Five long malformed ones get work for an error, and one with an unknown count ends at once. |
| Five kinds of call during loans of up to 7 s | Once, with two blocks in a row and a node that took 4.5 s, a template fell back below the lent tip. Both were outdated. Not mended. |
| `routers`, and a lying neighbour against the trial of a port | [operator-2600](bugs/operator-2600-pinned-pool-takes-relays-prefix.md), [client-2601](bugs/client-2601-liar-times-a-move.md) |

| Older runs that did not pass | Why |
|---|---|
| 7 | A changed default. They pass with the changelog's step: `--trust-node-blocks` for four, `witness_time` for three. |
| 1 | Its mock node gives transactions only as a peer, which the bridge no longer asks. Not rewritten. |
| 5 | They lacked an old release (3), the static client, or promtool. The last passes with it. |
| 2 | One case, twice: a SIGHUP in the first 5 ms, which is a stated limit. |
| 1 | `heavy_loss_makes_blocks_late` took 5.6 s beside other work. Three runs each of 3ab5f293 and 82a8bae5 then took 2.6 s at most. |
| 1 | `lost_base_drops_all_blocks` ended in its set-up beside other work, and passed the second time. Not traced. |

## New features, before they landed

Each was its author's build, not the release. "Mended" means that the trial was repeated on a later build.

| Feature | What held | What was found |
|---|---|---|
| `--api` | Kills during reorganisations, a full disk, neighbours, and a stalled reader over 45,000 blocks | A client 1 s behind another said 404 too soon: mended. A 503 ended a browser's `EventSource`: its author changed it. With no state, a loser 2,500 deep gets 404, and one 302 deep works. |
| `risk` | A rival shows directly, through a neighbour and over TCP. | After a tie of one block, `--after` the loser gets a `safe_height`. External validators hide rivals. Both are by design. |
| The dark share | | A site's SIGTERM hid its cut twin, shares read low, a hijack that drops large datagrams hid a partition, and old pools froze `safe_height`: all mended. See the limits below. |
| Hijack alerts | A spare path is named in 9 s and clears in 12 s. A relay's outage raises none. | Three clients of 100 can raise one, since only recent probers count. |
| Filled templates | bcoin took every one, before and after SegWit, across restarts and 32 junk answers. | A later `prioritisetransaction` was ignored: its author changed it. There is no loan once the serving node dies. |
| Offered transactions | bcoin's ban score stayed 0. 1,000 came in 8 s, and a restarted node had 1,023 of 1,028 in 27 s. | |
| The bridge's proxy file and watchdog | | The proxy repeated payments, and lost a block beside 100 long polls. The watchdog exited with no free descriptor. All mended. With those polls the proxy holds about 850 MB. |
| A hidden address that skips its wait | 0.03 s for 1.02 s, and no needless exposure in eight modes | |
| A signed move | An old client, and crashes of relays | A client that restarts during the hijack stays `stale`. |
| Pages through neighbours | 7 to 19 KB for a block of 590 KB, by a server, a chain and TCP, and with a liar and restarts | A block that is a quarter private took 334 to 620 KB, where 159 would do. |
| Volunteers' budgets | Cut-off clients were served within 1.7 s. | A restart resets the lead. Relays of 8be38202 delist a volunteer that turns clients away. |
| `routers --roster`, `place` | | ROAs for pools' prefixes did harm: its author changed it. StayRTR refuses the file after 24 h. `place --pinned` took over 200 s on busy cores. |

Limits of the dark share, in a build from before 154470ea:

- With only a pool's uploads dropped, the share was 60% after 21 s, and 0 again after 62 s, when its block timed out. 154470ea mends this wrong answer, by `DarkMining.OrIfItsOwnDoNotGetOut`.
- New clients turn `stale` now and then at relays of 8be38202, so relays must be upgraded first.
- Relays with full disks show 0 for 21 s after a restart, and a cut during a pool's clean restart is excused for 10 minutes.

## Next

1. Repeat the other trials on the release. At 77e70f66 three were repeated, and held: data and clients of 8be38202, a pool whose uploads are dropped, and one whose large datagrams are.
2. Try a lying relay against `risk` and the surveys, and Bitcoin Core against the templates.
3. Mend [relay-1609](bugs/relay-1609-huge-branch-waits.md), the rest of [client-2701](bugs/client-2701-queue-taken-for-lost-datagrams.md), and the template that falls below a lent tip.
4. Trace `Bridge.APoolsBlockReachesNodesThatKnowItsTransactionsInFewBytes`. At 77e70f66 it counted 15,314 bytes for a bound of 15,000 on a busy machine, and then passed four times. It counts all datagrams, and bcoin seems to have taken 4 s, so idle polls and surveys may be the cause.
