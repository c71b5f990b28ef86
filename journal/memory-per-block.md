# A relay's memory for each block

## The problem

In a soak of 22,550 blocks a relay's memory grew by 1.3 KB a block. The manual said 450 bytes.

## What was measured

Two relays of 6f7cb8e took small blocks, once for each row. Heap in use is from `malloc_stats`.

| Blocks | Heap in use, for each block | Resident, for each block |
|---|---|---|
| 200,000 without coins | 625 bytes, steady from 40,000 on | 950 bytes from 20,000 to 60,000, and 680 after 110,000 |
| 80,000 with a coin each, one in ten a rival | 660 bytes, steady from 20,000 on | 1.4 KB from 20,000 to 60,000, and 0.9 KB after that |

heaptrack, over about 31,000 blocks of the first kind, showed only these to grow: header trees by about 400 bytes a block, the notes with each block's
digests by 150, and the tables of places by 60.

A header is in two trees, the store's and the slow path's. Only those that were read at the start are shared. So 450 bytes is right after a restart, and a
block that comes later takes about 640.

The resident excess is not in use, and it shrinks. It is probably the allocator's slack, and tables of a fixed size whose pages are touched one by one. That was not traced.

## What was chosen

Nothing was cut. Sharing new headers would save under a third, but the two trees belong to different threads, and the slow path must never wait for the store.
