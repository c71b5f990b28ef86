# Whether the client's header tree should grow downward in place

## Problem

A client replaces its tree when it moves to a checkpoint, reads older headers, or forgets old ones. Seven bugs came from users that took the tree for whole or lasting:
client-5100, 5105, 5106, 5111 and 5112, and neighbour-5107 and 5108. A review proposed one tree that grows downward in place.

## Options

| Option | Verdict |
|---|---|
| One tree that grows downward | Not built, after reading what it would take. Two other threads walk `parent` pointers with no lock, since entries never change, and the root's would. The stored tree is shared and constant. The jump pointers count from the root. And a move to a checkpoint still leaves two parts that are not joined, which is where the wrong answers were. |
| Graft the old tree back after each read | A bridge reads nothing older until a reader asks, and may restart first. So the old part must be stored in any case. |
| **Trees stay constant, and what one loses is kept beside it** | Chosen. |

## Design

- A forgotten tree goes behind every queue that may refer to it.
- `StrayHeaders` keeps what a new tree lacks of the old one's side branches and of its top 4,096 blocks. They are stored as ordinary records of `headers`, whose parents are missing, which every release skips.
- `Runner::locate` says where a block meets the client's chain: *here*, with the stray headers that lead there; *reading*; or *nobody knows*, once every relay has said that it has no older headers. Both of the API's pages go by it.
- A read for others at least doubles the tree, so the copies cost twice the last one in all.

## What stays

The API and the ordered stream still find a reader's way to the tip separately. The stream must work on the disk's thread from its own record, which outlasts any headers, and the API has no record for each reader. They share the steps, the lines and `ReadersRisk`.

A copy of two years of headers takes a volunteer to 1 GB for a moment, and a stranger can ask for one each week.
