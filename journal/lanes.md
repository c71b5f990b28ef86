# Lanes: pushing blocks through standing parents

This is the first design. [Lanes under a hijack](lanes-under-a-hijack.md) changed its receiving side.

## The problem

A hijack takes a client's pushes, forecasts and repair data all at once. Each step or loss then cost it a round trip of up to 250 ms. In a herd
everyone asked the nearest owner of each stripe, so some owners had four times their share. Traces of the last clients in `world-attack` and `world-herd` showed both.

All figures here are of virtual time, and each is one run with the scenario's own seed. Unless it says otherwise, a run has an eighth of the clients and ports, and no
flood or poison. `whole-network` has a twentieth, with blocks 5 s apart and no rivals.

## The design

`core/transfer/push/` has it, and each header states its rules.

| Part | Job |
|---|---|
| `Lanes` | Chooses ten ranked lanes between blocks. |
| `LaneTable`, `Pusher` | A parent's side, the same in a relay and in a serving client. |
| `Inflow` | One object as it comes: lateness, mends and further stripes. |
| `Receiver` | Hands objects to the downloads and to the client's own pusher, and says how long a download waits. |

| Question | Chosen | Why |
|---|---|---|
| A cap on lanes, or a price? | Both | A herd needs 34 lanes of each server and `whole-network` 90, so no one cap balances both. A holder is told the load of the lanes older than its own, and so only the newest move. The cap of 1 s is for safety. |
| Which stripe does a lane carry? | The one that its parent owns | The parent can pass it on before it has the rest. |
| Who holds lanes at a relay? | Servers, and pools where herds are possible | Other nodes have their recipe, and the fast path serves requests on several threads. |
| How is a loss mended? | On the lane | A request for plain bytes would waste every parity stripe that has come. |
| Do pools go first at servers? | No | That would show them to be pools. |

## Each step, in `world-herd`

The last client of the first three blocks, in ms.

| Step | Last | p99 |
|---|---|---|
| Before: requests to owners | 1,365; 1,513; 1,536 | |
| Lanes, each at a tenth of the line | 1,626; 1,181; 1,315 | 1,185 |
| A server's own stripe at half of the line; further stripes asked after 150 ms | 1,269; 1,534; 1,586 | 1,308 |
| Heads only with a mempool or pages; asking only after the parent's load | 1,539; 1,170; 1,537 | 1,039 |
| Lanes stay while they flow, one that has just moved is counted on, and the [pull](../src/core/transfer/fetch/download.h) has no owners | 957; 1,163; 1,043 | |

The last row's changes were not measured apart. At full size, shortly before that row's code was final, the blocks took 1,182, 1,240 and 1,239 ms, with a p99 of 966 and a floor of 469.
The relays have a block after 250 to 340 ms, the servers' uplinks then need 330, and the farthest parent is 125 away. So 0.9 s for the last of 14,350 leaves no room for one repair.

## Other cases

| Case | Before | After |
|---|---|---|
| `world-attack`, blocks 4 to 7 | 1,085; 928; 1,006; 1,058 | 921; 876; 803; 757 |
| The hijack's first three blocks | 1,126; 1,341; 1,192 | **3,046; 1,513; 1,362** |
| Its pool delay; sends for each client and block | 166; 202 | 178; 170 |
| `world-herd`: pool delay; sends | 398; 101 | 389; 106 |
| The herd with three servers in ten rogue, `mixed` | not run | 1,261; 1,313; 1,401 |
| The same, `corrupt` | not run | **2,909**; 1,273; 1,464 |
| `whole-network`, one block with no attack | not run | 2,591 |
| The crowd of `Crowds.CorruptServersMakeNobodyLate`, six seeds | 2.8 to 3.1 s in [four](bugs/deadline-2-corrupt-servers.md) | 3.1 to 4.5 s |

Both bold figures are a few clients that asked for further stripes, got none, and waited out the lanes' 2.5 s. Repeating the question took the second to 1,274 ms.
Also waiting only four times the parent's load took the first to 2,412 ms. Before that patience was added for the corrupt crowd, the hijack's first block took 1,249 ms.

In `whole-network`'s hijack the first block still takes 5.3 to 7.0 s, with a p99 of 4.0 s, and breaks P2. Servers with a relay have lanes at stranded ones, which wait for them.

## What failed

| Tried | Result |
|---|---|
| A client with a relay always takes heads | A relay that is sent nothing ahead signs a bare sketch as the head, so all of the herd asked for the body a round trip later. |
| Asking for further stripes after a fixed 150 ms | In a herd that cancelled lanes which were about to begin. Under attack, old and new lanes overflowed home lines together. |
| Leaves' and servers' lanes for a large head in one order | No server could send a body until late: 3,576 ms in `whole-network`, against 2,622 with servers first and a longer wait for the first stripe. |
| Lanes at a relay only for seniors | 54 of 394 servers got their stripe, and a block's p99 went from 2,452 to 4,646 ms. |
| A relay's lanes go ahead of requests for only 0.6 s | Servers among corrupt parents starved, and the crowd took 4.5 to 8.1 s. It is now 2.5 s, for which strangers' lanes can leave requests 15% of the port. |
| A server tries all free stripes, with no other change | That crowd took 5.0 to 7.0 s. |
| Announcing each stripe twice, and answering each lane that is given back | Busy servers passed the simulator's bound on small datagrams. |
| Keeping a serving port's rate above what it has delivered, for [deadline-22](bugs/deadline-22-shaped-clients-slow-their-server.md) ([patch](lanes-uplink-floor.patch)) | In real time the second block still took 5.4 s, and a server on a slow line sent 1.55 times what was needed. |

## What lanes did not replace

Fetching, pushing and serving had 3,821 lines of code and 153 constants. They have 4,922 and 165, of which `push/` is 1,227 lines.

- **`Noted`** stays. In a split mesh one neighbour's `Have` may be a client's only word of a block, and that neighbour need not be a parent. It is now sent only if the signer hears no majority.
- **A relay's plans for its subscribers** stay, since recipes and pools' repair data differ by subscriber, and `LaneTable` is linear in its holders.
- **A serving port's one lowered rate** stays, since thin lines still ask for large blocks. Pushes do not lower it.
