# Spare lanes, the order of sending, and a narrower head

## The problem

`whole-network` took 6.0 s in virtual time, with a pool delay of 878 ms, and broke P2. A trace of every lane message at a twentieth showed four causes.

| Cause | What the trace showed |
|---|---|
| A server waits for the last of eight parents. | The busiest relay sent servers' stripes until 0.9 to 2.4 s, and others were idle after 0.5. Servers' uplinks were half idle meanwhile. |
| The head is far larger than what anyone lacks. | It had 1.3 to 2.0 MB, where the relays lacked 1.1 to 1.2. A miner names all that it has not seen as public, and its mempool may lag by 2 s. |
| A dead lane is waited for as long as a live one might take. | That is a parent's whole load, 0.5 s, and for the second of two blocks also the time that the first took. |
| The second of two blocks starts from nothing. | Its lanes to servers stood behind the first block's lanes to leaves. |

## The roofline

At full size, for one block with a head of 1.2 MB. These are worked out, and not measured.

| Stage | Bytes | Through | ms |
|---|---|---|---|
| Upload, mesh and validation | | | 200 to 330 |
| A stripe for each server | 1.2 GB | Six ports evenly; the busiest, with half of the clients | 160; 490 |
| Heads for servers, and a hop | 9 GB | 7,100 honest uplinks, or 265 GB/s | 35 + 100 |
| Heads and bodies for leaves | 115 GB | The same | 430 |
| A body on the slowest line | 4.3 MB | 50 Mbit/s | 690 |

The last two overlap. So a block cannot take under about 1.3 s, and the second of two not under 2.0.

## The design

| Question | Chosen | Why |
|---|---|---|
| How do the two queues overlap? | A server that takes heads holds a lane for each of the 16 stripes, and stops the rest when eight have come. | It has the head when half of its parents have a stripe, whichever those are. It then makes its own stripe, which speeds up others, and stops its lane at the relay. |
| Who goes first at a server? | Servers, of any block. Then narrow lines, wide ones, and the rest. | Narrow lines need longest and take little of the port. All large pools have wide lines, and so have a seventh of the nodes, so the place shows nothing. |
| When is a lane late? | 100 ms after most of the others have begun | Parents serve their holders in the same order. |
| Which split stands? | The relay's own, if a large one of the miner's adds over 128 KB | One relay nearly always has the body first, and its peers take its split. If two choose at once, each relay changes to the least that it has heard of when the block is valid. |
| Pools or stripes first? | Pushes to the fastest pools, and small requests. Then 350 ms of stripes, and then pools' other requests. | The roster does not say a pool's hash power. Its line stands in for that. |

## What each change gained

All figures are of virtual time, in ms, and each is one run. The scenario is `whole-network` with a 35th of its clients and ports, no flood or rivals, one lasting hijack,
and blocks at 0, 2.2, 8.5, 13 and 13.175 s. That strands 38 to 64% of the clients, against 17% at full size. From seed 102 on, the mesh had a port of its own at full speed:
otherwise it takes 0.4 s of a small port for each block. Compare rows only within a seed.

| Seed | Change | Median of the last three blocks | Time-to-all | Pool delay | KB from neighbours |
|---|---|---|---|---|---|
| 101 | None | 1,929; 2,398; 2,874 | 4,013 | 1,154 | 2,188 |
| | Spares, and servers first | 1,754; 2,071; 2,413 | 3,335 | 1,081 | 2,288 |
| 102 | None. One block had no head. | 1,610; 2,039; 2,489 | 4,361 | 1,253 | 2,737 |
| | Spares, servers first, and stripes before pools' large requests | 1,429; 1,559; 1,791 | 3,315 | 936 | 2,388 |
| | Also late lanes, wide lines first, and a trial of keeping the head after wrong bytes | 1,360; 1,534; 1,761 | 2,684 | 824 | 2,448 |
| | Also a first question before lanes (not kept) | 1,333; 1,504; 1,779 | 3,059 | 830 | 2,464 |
| | Also the relay's own split | 1,076; 1,215; 1,478 | 2,618 | 802 | 2,066 |
| 103 | All that was kept | 1,125; 1,362; 1,521 | 2,627 | 720 | 2,259 |
| | Without stripes before pools' large requests | 1,294; 1,701; 1,866 | 3,057 | 696 | 2,287 |
| | Without giving a finished stripe's rate to the others | 1,124; 1,374; 1,555 | 2,804 | 735 | 2,254 |

In seed 102's ten blocks that were traced for it, only one relay chose a split.

| At an eighth, seed 103 | Each block's last client | Pool delay | KB from neighbours | Sends |
|---|---|---|---|---|
| `world-herd` before | 992; 1,041; 940; 935 | 266 | 1,590 | 73 |
| After | 990; 988; 908; 986 | 264 | 1,779 | 86 |
| `world-attack` before | 211; 916; 866; 721 | 118 | 260 | 178 |
| With a first form of these changes | 210; 1,092; 860; 860 | 117 | 205 | 178 |

**`world-herd` gains next to nothing.** With two spares a server it took 1,023 and 1,687 KB, so a server that takes bodies now has one. That was not measured. Its relays have a block after 260 to 410 ms, and a home line needs 250 for it. Its last clients wait for one parent's own stripe, and have no room for a spare.

## What is left

**The targets are missed.** [A later entry](last-clients-of-large-blocks.md) traces and mends the last clients. All runs here also have the relays' surveys and pages through neighbours, and not yet hedged requests or the cheaper repair after wrong bytes.

At full size, seed 9201 of `whole-network` on dd41591d took **5,926 ms**, with a pool delay of 660 and a reach of 99.9%. It broke P2 for nine deliveries, and 0.05% of the mining power was cut off.
A client was sent 2,224 KB by neighbours and 341 by relays, which is about 1.7 times what it lacks. That seed was not run before these changes. Seed 71 then had medians of 1,207 to 2,403.

| Block, at ms | 0 | 21 | 8,073 | 8,139 | 9,359 | 17,763 | 21,027 | 50,527 |
|---|---|---|---|---|---|---|---|---|
| Median | 1,284 | 1,308 | 1,307 | 1,594 | 1,388 | 1,156 | 1,208 | 1,108 |
| p99 | 2,482 | 2,551 | 2,553 | 2,942 | 2,157 | 1,768 | 1,789 | 1,686 |
| Last | 5,164 | 5,876 | 5,926 | 5,568 | 4,256 | 3,634 | 2,771 | 2,960 |
| Pool delay | 430 | 371 | 755 | 925 | 948 | 807 | 394 | 650 |

The first four are two pairs of rivals, and their last clients have no mempool. Those were not traced. At a 35th with two such pairs, the last client took 3,292 ms: wrong bytes had cost it both heads,
and it then took the second body as stripes, which it need not have.

At a 35th:

| Run | Time-to-all | p99 of the last block | Pool delay | KB from neighbours; relays |
|---|---|---|---|---|
| Seed 103 as above | 3,500 | 2,806 | 738 | 2,540; 346 |
| With a holder's turn put off together with its lanes | 3,236 | 2,789 | 739 | 2,522; 346 |
| Also with bodies in the order of their blocks ([patch of both](spare-lanes-in-order.patch)) | 3,448 | 2,446 | 738 | 2,499; 347 |

`scale/twentieth-of-whole-network.toml`, seed 72, still breaks P2: four deliveries of two blocks that come 32 ms apart are late, and the last takes 6.0 s. So deadline-57 is open.

1. **A server may now have the second of two blocks first.** A narrow line then gets both bodies at once, slows all stripes, and takes them for late. The patch mends that, but not for rivals, which have one height. It has not been run with the stories and seeds.
2. **Bytes.** The target allows 2,130 KB in all. A leaf asks for 1.5 further stripes, which nearly all come beside the lanes that they were to replace. A server's spares add half a head.
   A parent that told when its stripe will leave would end the guessing.
3. **Pool delay.** A stranded pool has a block 150 to 350 ms after the servers, which have it at 0.8 s. A server spends 100 to 200 ms of that on its missing transactions, behind pools' large requests.
4. **Relays are unevenly loaded.** The busiest sends three times the stripes of the idlest. A server could choose its relay by its place there, which would also serve `world-herd`.
5. **Two relays that choose a split at once** are tested only in `LargeSplits`, and in no story. A lying relay can name a slightly smaller split to some of its peers, which costs the time of two heads.

`Seed.ThatOnceFailedTellsAHiddenPoolThatItsBlockIsSaved` failed once, for seed 1019, on a commit between: a block was `not confirmed` at first. It passes since, and the cause was not found.

## What failed

| Tried | Result |
|---|---|
| Wide lines before narrow ones | `world-herd`, where most lines are wide, took 1,310 against 1,042. |
| A client's first question goes before other clients' lanes | 3,059 against 2,684 |
| A spare for every leaf | The same medians, and 55 KB more. A wide leaf keeps one. Three gave a pool delay of 717 against 729 with none. |
| Thirteen lanes for a server | Medians of 1,132, 1,371 and 1,593, against 1,106, 1,314 and 1,540 |
| Each lane that begins puts off the others, and a stripe that has begun passes the queue ([patch](spare-lanes-sliding.patch)) | 2,734 against 2,627, and 24 KB less |
| The miner counts what is on its forecast's pages as public | One head fell from 1.46 to 1.25 MB. A stranded miner has no pages. |
| Passing on a stripe's pieces as they come | Not built. A server's stripe takes 14 ms, so it waits in the relay's queue and not for its own end. |

## `Directory::sample`

It took 21 to 25 µs of real time among 7,875 servers, and takes 8 to 10, with the same lists. Its rings are sorted arrays that point to the servers, and drawing a host allocates nothing.
