# Starting near the tip

## Problem

A new client read every header, 336 a round trip, before it had a tip: 28 s on 30,000 blocks from 300 ms
away, and 19 s for 300 clients on 60,000. A million headers are 80 MB on the wire and 200 MB of tree. For
14,350 clients that is 1.1 TB, or two minutes of eight full ports, so no faster reading can meet 5 s.

## Options

| Option | Trusts | Why not |
|---|---|---|
| A recent snapshot in the roster | Whoever signs the roster | It ages: a week is 20,000 headers. It is kept as a place where the check may end. |
| The anchor that most relays sign | A majority of those in reach | One honest relay must be enough. |
| The greatest claimed work | Every relay | One lie pins the tip. |
| Sampling, as in FlyClient | Nobody | Blocks hold no commitment to their ancestors. |
| Start at a claim, and check upwards from the genesis block | The claim, until the end | Nothing is known before the end, and a liar can lead the reader down a long cheap branch. |
| Start at a claim, and check downwards (built) | The claim, for height and total work only | |

Downwards, each stretch is linked by hash to what is already held, so its work is known to lie under the
tip. A stretch is an ordinary header tree on a claimed anchor, which must lead to exactly the anchor above
it; the rules are written once. A check belongs to one holder, because a liar can give an anchor that
leads to the right one and is false in its earlier times, which would fail every later honest stretch.

## Which claim wins meanwhile

"The most work checked so far" was the first design, and was dropped on paper. A liar can serve the real
chain, cut off 300 blocks early, under an inflated anchor. All of that work is real, and the liar serves it
faster than an honest relay in a herd. It would hold the tip for the whole check.

Old work can be copied and new work cannot, so provisional chains are compared by their newest 125
headers, weighted by age with a half-life of 2 h. With that weight alone, a cheap chain with new times
beats a real one that has paused, so a sixteenth of the weight never fades. A wrong local clock makes the
weights equal, and the later tip then wins a tie. A proof beats any claim in the end.

## Replacing the tree

Linking older headers under the root would change an entry that other threads read. So the tree is
replaced, the old entries stay valid, and the listener hears `on_root`. The same step serves history below
the snapshot, a bridge's lagging node and a fork below the root. The price is one more call for programs
that walk parents, and the old tree's memory.

The state file changes over only with the new tree's first tip, by one rename, so a kill never leaves less
work. Its format is the first release's with two more kinds of record, so there is no migration.

## Figures

In the lab, on a machine that was building other things, one run each. All nodes start in the same instant,
up to 300 ms from the relays.

| Blocks | Clients | Last admitted | Tip: median, last |
|---|---|---|---|
| 100,000 | 1,435 | 1.7 s | 0.8 s (near) and 1.4 s (far), 2.7 s |
| 1,000,000 | 14,350 | 3.0 s | 3.0 s and 4.1 s, 4.87 s |

In the large run the lab's own clients ran up to 1.5 s late, and its whole process, with all clients and the
chain, took 5.2 GB. The margin is thin. A likely cause, not measured: when the first relay's answer is
dropped or late, a client asks all eight for a window within a few timeouts, which multiplies the load.
300 real processes on 60,000 blocks, which took 19 s, had the tip within 0.1 s.

A check first kept each stretch's tree, 3 MB, which 14,350 clients in one process cannot afford. It now
keeps only the last 336 headers, unless it is looking for a fork.

On idle machines, four seeds of `scenarios/scale/new-clients.toml` gave the last client its tip after 3.96,
4.42, 4.73 and 4.89 s. The lab's clients ran 1.1 to 1.3 s late in the last three, and that counts against them.

## A client that runs for years

Its tree grew by 200 MB a year, as the first release promises that entries last. Dropping entries under
a live tree would break `parent` for other threads. So the tree is replaced each week by one that starts a
week back, and the old one goes to the listener as a shared pointer, behind every call that uses its
entries. Freeing it a week later needed no new call, but a blocked listener can be further behind than that.

`follow` and `bridge` do this. The library does not by default: a released program that keeps an entry
would read freed memory after three weeks, with no warning from the compiler.

The test for it found a fault. After a fork below the root, the client delivered the new tip and none of the
blocks that replaced those it had delivered. It now owes them from its root's height.
