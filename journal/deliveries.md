# One record of what was delivered

## Problem

Six things each held a part of what a user had been given: `Progress` with 24 members, `Gaps`, `Delivered`, `JointChain`, `SharedDebt`, and
six fields of `Memory`. Most of it was pointers into a header tree that gets replaced, so each replacement wrote the state out and read it
back, with exceptions. Fifteen bugs came from there: client-2 to 5, 13, 36 to 38, 45 and 46; hidden-1, 9, 11 and 12; neighbour-31.

## Design

| Part | Holds | Outlasts |
|---|---|---|
| `Deliveries` | The floor, the start, the delivered blocks, the settled chain by its names, and the gaps. Values only. | Any tree, and a restart |
| `Progress` | The verdicts, the tip's timer, and five entries that it looks up again in each new tree | The run |
| `JointChain` | The user's tree, and one more `Progress` on it | The run |

The record answers each question against the tree that it is handed, so nothing is converted when that changes. A pool's user is
an ordinary `Progress` that fetches nothing. It takes blocks from every address, and the verdicts that all addresses with a way share. That replaced `SharedDebt`
and the second copies of the rules for the tip and for completeness.

Those files had 1,078 lines and have 904. The aim was 550. What remains is the rules themselves: early tips, history, the tip's wait, and the search for a fork.

## Options

| Question | Chosen | The other, and why not |
|---|---|---|
| A second tree soon after the start | The debt stays once any block is delivered. | Voiding it for 10 s is client-45. Never voiding it makes a client that merely heard a lagging relay first fetch all that the relay lacks. Holding the first tip back for other relays would cost every new client seconds. |
| The chain along which blocks are settled | That of the best held block | With the best tip heard of, one withheld rival of equal work would keep a client `stale`. |
| How a verdict is kept | By height, on the best chain | By block, each new verdict walks the whole run that waits to be told. |
| Which blocks are stored | The highest 1,024 | Only those that the settled chain does not stand for is smaller, but needs a tree and a walk over a week of blocks each second. |
| A fork below the start | The start falls. | Counting the first branch as delivered left a user who returned to it without its blocks. |

## What failed

- **Sparse names alone.** With 125 names, a fork 5,000 deep brought 481 blocks again, and one 300 deep brought 3, where none had come twice before. So the record names every
  block of a tree that is about to go, and thins them when it is stored or settles further. The fork is found by bisection.
- **Counting only the best held block's chain.** With `--neighbours`, seed 454 left a client `stale` whose tip lacked its parent, although it had the whole
  of a rival. Every whole branch counts for the tip. It counted for freshness too, which was [client-5103](bugs/client-5103-fresh-without-tips-parent.md).
- **The model found four faults** in the first version, which the stories of `anchoring_test.cpp` passed:

| Seeds of the first 3,000, or later | Fault |
|---|---|
| 17 | A gap that was told without headers included a delivered block, which came twice. |
| 140, 378 | A gap below an early tip counted as history, so the client was `fresh` while it sought it. |
| 1764 | A block came before the tree showed it to be of the settled chain, and its gap stayed open. |
| 20606, 20758 | A branch lost and won again, and its gap was told again on the verdict of an earlier run. |

## Limits

When nobody has the headers between the settled chain and the root, the gap begins above the last settled block. If that block was replaced meanwhile, nothing can show it.

## Stored state

`memory` has version 3. Versions 1 and 2 name blocks by hash alone, so they are converted by the headers beside them, when the state is opened, and
stored before those can be cut. They did not keep the start, so all that they had settled counts as delivered. A root that release 0.2.0 left as one relay's
claim is dropped there too, and the client knows nothing of it.
