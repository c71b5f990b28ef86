# A run of blocks on the lanes

## The problem

In `private-chain` four unseen blocks come at once. Only tips were pushed. The three below were learnt by headers and descriptions, and then pulled whole from hop to hop.

## What each step gained

An eighth of the size, seed 4, in virtual time: the worst of the four blocks, in ms.

| | Median client | p99 | Last |
|---|---|---|---|
| Pulling from owners | | | 4,785 |
| Lanes for tips, and no owners | 2,820 | 4,013 | 5,596 |
| The relay pushes every large block; a lane carries one object after another; a manifest starts the download | 3,010 | 4,837 | 5,443 |
| A client also takes a pushed block with less work than its tip | about 2,300 | about 3,100 | 3,715 |
| The same, on later lanes | | | 4,573 |

The third row gained nothing, because clients declined the lower blocks' stripes, and had then waited for them in vain. In the last two, the slowest clients that were traced had
one-way paths or a single parent. **The target of 2.5 s is missed.** A block takes the lanes about 430 ms, a quarter of it for the two spare stripes.
Leaving those out behind the first block of a run was not tried.

Blocks of up to 64 KB are not pushed unless they are tips. A fork of a hundred would cost each client three hundred manifests, where one question asks about 32 blocks.

## A backlog

`mass-return` is still pulled, since each returning client lacks other blocks. At an eighth, the next block took 311 ms before and 395 after, and the backlog 1,444 and 1,566.
[steady-flow.md](steady-flow.md#a-crowds-return) has what was done for it later.

## On later lanes

With no spare stripes, at an eighth and in virtual time, the run's median client took 2,382 ms, its 99th percentile 2,893, and the last 4,348. **The target is still missed.** By the traces:

- Until 900 ms the servers' uplinks are half idle. They send their own stripes of all four blocks, and ask for the rest of the first only then.
- A parent that has sent nothing of one block is waited for anew with each of the next, for 550 ms each.
- A client with one far parent asks for bytes and stripes of three blocks at once, which overflows its line.
