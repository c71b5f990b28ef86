# The first and the last round trips of a whole block

## The problem

With standing requests, clients on far or lossy links took 30 to 70% longer than under 0.2.0, and the worst
block of `typical` took 0.6 s for 0.45. I suspected the waits for a push, the pause that a busy relay is
allowed, and the deleted hedging. A history of `typical` showed that 99% of every class finished within 0.25 s
in most blocks, and that the rest were the few who had no forecast and needed the whole body. So it was one problem.

Packet traces of the slowest clients in the simulator showed none of my suspects, but three other things.

- A node kept to one request until a relay had told its queue. A link 500 ms away stood idle for that round trip.
- Each round of repair loses the same share again. At 20% that is five rounds.
- At 20% loss the lost requests emptied the client's budget, and the last pieces then waited 400 ms each.

## What each change gained

The classes of `scenarios/edges/links.toml` in the simulator: the slowest client of each block, in ms, averaged over 6 to 10 blocks.
One seed a row, so differences under a tenth are noise.

| Change, each on top of the last | Far | 5% loss | 20% loss | KB a client |
|---|---|---|---|---|
| Before | 1,975 | 713 | 1,203 | 1,350 |
| One more request for each 40 ms of distance, until the queue is known | 1,516 | 659 | 1,192 | 1,349 |
| The last request of a whole body has repair data as its spare | 1,159 | 574 | 954 | 1,377 |
| Spare copies of up to 64 datagrams, for 6 | 1,160 | 524 | 990 | 1,408 |
| A train of new data pays for a question; a queue under 50 ms counts as none | 1,030 | 476 | 922 | 1,418 |

The last row had another seed, and counted 200 ms as no queue for the number in flight. Relays already kept
the repair data, for released clients. It restores five pieces in each 192, so it ends the last two rounds.
It is asked for without a measure of the loss, since a far client has sent its last request before
its first reply comes. That costs an idle relay 2.7% more bytes for a whole body.

## What did not help

In a herd at 3% of the size, the number in flight hardly moves the end, which the ports decide.

| Behind a queue | Median client, s | Slowest, s |
|---|---|---|
| Two requests at most (kept) | 2.3 | 3.03 |
| One for each 40 ms, with no cap | 2.4 | 3.03 |
| That and one more | 2.2 | 3.18 |
| No limit below a queue of 400 ms | 1.8 | 3.10 |
| No limit | 1.8 | 3.25 |
