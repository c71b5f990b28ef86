# The whole network, and blocks that overlap

## The problem

`whole-network` at a twentieth broke P2 and P7 for 74 deliveries, and its last client took 11.2 s. The guess had been that one relay's port could not carry the bytes.
A trace of every client's lane messages and requests showed that this was under half of it.

All figures are of virtual time, and each is one run with the scenario's own seed.

## Causes

Relay 0 is the only one that about 40 stranded leaves hear. In the 6 s after two blocks that came 175 ms apart, its port sent for 1.1 s to pools, 1.1 to servers,
1.1 to leaves that had a neighbour, and 1.9 to leaves that had none.

| Cause | Change |
|---|---|
| [Requests stood at a relay beside a neighbour that had the block](bugs/deadline-61-requests-stand-at-a-relay.md) | In a herd a neighbour that holds the block goes first, and a leaf waits for one. |
| A pool that another relay told first asked for the block, and was then pushed it too. | In a herd only 75 ms of the port go to pools' pushes. The others ask. |
| A head's owned stripes went behind all other lanes of servers, and questions behind the next block's lanes. | Owned stripes go first, and then one block after another. |
| Nobody waited for the lanes of a block that the next had passed. | The last four blocks count as new. |
| [Relays signed different heads](bugs/deadline-58-relays-sign-different-heads.md) | A wide split stands if the head is large anyway. |
| [Two blocks overflowed a home line](bugs/deadline-62-two-blocks-overflow-a-line.md) | Stripes and requests share the line. |
| [A renewed session lost its stripes](bugs/deadline-59-renewed-session-loses-stripes.md) | Both sessions' tokens count. |
| [A small port sent a reply's end first](bugs/deadline-60-end-of-a-reply-comes-first.md) | The next turn waits. |

## Each step, at a twentieth

A row's changes were not measured apart. Other work landed between the later rows.

| Step | Late deliveries | Medians of blocks 0, 1, 3 and 4, ms | Their p99 | Pool delay |
|---|---|---|---|---|
| Before | 74 | 1,557; 2,460; 2,518; 3,115 | 3,740; 4,234; 4,859; 4,986 | 1,074 |
| The first four changes, and slower stripes on a full line | 2 | 1,258; 2,152; 1,964; 2,710 | 1,804; 3,745; 3,278; 3,788 | 934 |
| One head | 2 | 1,258; 1,533; 2,071; 2,773 | 1,803; 3,568; 3,309; 3,843 | 1,015 |
| Tokens of two sessions; requests yield to lanes | 3 | 1,258; 1,534; 1,906; 2,585 | 1,802; 3,589; 2,986; 3,632 | 929 |
| Replies in order, and [next hops](next-hops.md) | 1 | 1,258; 1,537; 1,867; 2,566 | 1,798; 3,424; 2,946; 3,600 | 916 |
| The former session's token after a new hold | 0 | 1,256; 1,549; 1,870; 2,532 | 1,802; 3,372; 3,101; 3,646 | 918 |
| A herd's lanes are not declined for a small lead | 1 | 1,248; 1,551; 1,879; 2,533 | 1,794; 3,507; 2,922; 3,578 | 905 |

So P2 has no margin there: the last client takes 4.9 to 5.9 s, and is another in most runs. Relay 0's port is full until about 4.7 s.

## At full size

One run, on the code of the last row but one: 71,000 clients, 5,280 CPU-seconds and 36 GB. It was not repeated.

| Measure | Before lanes | Now | Target |
|---|---|---|---|
| Time-to-all, ms | 13,262 | **5,043** | 3,000 |
| Reach | 39.19% | 99.95% | 99% |
| Mining power cut off | 0.3% | 0.3% | |
| Pool delay, ms | 2,055 | **873** | 500 |
| P2 and P7 | Broken | **Broken:** one delivery of 413,000, by 1 ms ([deadline-57](bugs/deadline-57-last-clients-of-two-large-blocks.md)) | Held |
| Sends; KB from relays and from neighbours | 356; 291 and 1,640 | 254; 238 and 2,439 | |

| Block | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Median, ms | 1,251 | 1,438 | 1,495 | 1,807 | 2,480 | 1,725 |
| p99 | 1,820 | 2,458 | 2,199 | 2,803 | 3,289 | 2,324 |
| Last | 3,386 | 4,363 | 3,461 | 5,043 | 4,946 | 3,294 |

The four last clients of blocks 3 and 4 that were traced are no islanders. They are blocks-only, on 50 to 90 Mbit/s, and hear their relays.

- Three had begun to ask an early holder, and so declined their lanes. Two of those then met a liar.
- One met a liar after its head had come. A failed check discards the head too.
- Two were also pushed stripes by servers that were no longer their parents, and did not stop them. Probably the hijack had swallowed the word, and a lane lasts 65 s.

Top pools that have a relay take 230 ms at the median, and stranded ones 1,479. The latter set the pool delay.

## Other scenarios

| Scenario | Before | After |
|---|---|---|
| `private-chain` at an eighth, its first block: median, p99, last | 1,339; 2,262; 3,800 | 1,176; 1,787; 2,343 |
| Its fourth | 2,273; 2,830; 3,924 | 2,198; 2,896; **4,600**. The last was 3,494 to 5,039 on four earlier builds. |
| `world-herd` at an eighth, seed 2, on the third row's code | 1,043; 1,105; 1,159 | 1,043; 1,099; 1,078 |

**`private-chain` misses its 2.5 s, and its last client gained nothing.** Pools' requests hold the busiest ports from 600 to 1,000 ms. The last clients have a single parent,
which has the first block only after 1.5 to 1.9 s, and their line then needs 1 s for the four.

## What failed

| Tried | Result |
|---|---|
| Postponing only the lanes of parents that have delivered | The p99 of `private-chain` went from 2,797 to 3,028 ms, beside other changes, and back without it. |
| Declining lanes while requests had got on within 250 ms, and not 50 | At full size clients stopped the first stripes of a head because its sketch had just come. |
| Charging the link for all stripes | `ShapedClients.DoNotSlowTheirServer` failed. It is now charged only while a request is in flight. |
| Counting stripes that were about to end toward a full line | The others were slowed again and again, to a third of their rate. |
| Blaming different heads on offers that had no split | They have one now, but that was not the cause. No test shows that it matters. |

Nothing was deleted: `push/` and `fetch/` grew by about 100 lines.
