# Lanes under a hijack

## The problem

With [lanes](lanes.md), a hijack's first block took 2.4 to 3 s, against 1.1 to 1.7 s without them. The figures here are of `world-attack` with
`real-graph+hidden+no-renting`. Unless it says otherwise, each is one run in virtual time, with an eighth of the clients and ports, four blocks, and no flood or poison.

A trace of every lane message and request of the last clients showed five causes.

1. **The hijack changed the mode.** A client that lost its relay turned from heads to bodies, and moved up to eight lanes of ten to parents that still
   seemed to have one. That happened about 2 s after the hijack began, so old and new parents both missed the block.
2. **The last clients are cut off from most neighbours too,** since the hijack also takes the prefixes of pools. They hear 3 to 10 of 32, often no parent, and some
   get no transactions. No choice made beforehand helps them.
3. **The download waited for lanes** for 2.5 s, although a near neighbour had claimed the block at 0.2 s. A request then brought the body in 220 ms.
4. **Requests and stripes met** on a home line, and both lost a third.
5. **Requests went to far relays** that had not been missed yet, or waited 400 ms for a token that the search had spent.

## The design

| Question | Chosen | Why |
|---|---|---|
| Who brings a stranded leaf the rest of a public block? | Its nearest holders, on request | Parents are chosen for a herd, by load and stripe, and are far. The eighth began at 380 to 530 ms, and the first near holder told at 130 to 240. |
| When does a leaf take bodies? | When it has never had pages, or fetched most of the last block from relays or behind a queue | Only then are uplinks short. |
| Do leaves move lanes away from stranded parents? | No | A stranded server is about 75 ms later, and a move can lose the block. |
| Small heads for a leaf whose relay works? | None | They were three trains beside each recipe, and the calm block took 212 to 218 ms with or without them. A relay's two missed polls turn them on. |
| When is a further stripe asked for? | When the k-th should then end clearly sooner | One estimate replaces the rules for silence, trickles, upstream parents and guesses. |
| Of whom? | Any neighbour that holds the object | The first holders are seldom parents. No mask of stripes was needed. |

## Each step

The last client of the hijack's first three blocks, in ms. A row has several changes where they were not measured apart.

| Step | Seed 5101 | Seed 5102 |
|---|---|---|
| Before | 2,852; 1,105; 1,007 | |
| `Inflow` estimates each stripe's end | 1,350; 1,080; 1,076 | |
| Leaves keep lanes and heads; doubted relays yield; a new tip brings tokens | 1,462; 915; 799 | |
| No wait for a head of a few stripes once a neighbour has the block | 1,103; 779; 734 | 1,270; 748; 992 |
| No small heads beside a relay; no sketch for pages that have stopped | | 1,356; 843; 832 |
| Eight lanes, single stripes up to 96 KB, and all neighbours watched while a relay is missed | | 1,328; 750; 884 |
| A claimed tip fills the line before the first answer | | 1,387; 623; 766 |
| Far and near replies are kept apart | | 1,176; 948; 742 |

Seed 5102's last clients are an island of a dozen with no transactions, whose servers hear one relay over a one-way path. Those have the block at 480 to 900 ms.

Holds and their answers fell from 20.1 to 8.4 sends for each client and block, admission included. Questions for stripes fell from 3.1 to 0.02.

## Other cases

These ran on the last row's code or a little later. A figure with a star includes about 1 s in which the block waited to leave from a hidden address.

| Case | Seed | The hijack's first three blocks, ms |
|---|---|---|
| Full size, with flood and poison | 5101 | 1,013; 1,717\*; 915 |
| It begins in mid-block | 5103 | 875; 995; 2,031\* |
| `tamper`; `delay` | 5101; 5108 | 1,007; 761; 721 and 1,195; 1,811\*; 671 |
| Aimed at nodes | 5106 | 467; 412; 325 |
| Three servers in ten `corrupt`; `mixed` | 5101; 5102 | 1,689; 1,109; 903 and 1,913; 1,048; 1,097 |
| `stall`; `invalid` | 5103; 5101 | 1,460; 2,361\*; 1,184 and 1,074; 885; 718 |
| `silent`; `leave`; `old` | 5104; 5105; 5107 | 1,102; 879; 844 and 890; 739; 740 and 917; 796; 850 |

Mid-block, `mixed`, `stall` and `invalid` ran one row earlier. Every promise held in each.

## What is left

**The target of 0.9 s is missed by 0.1 to 0.3 s.** At full size the last clients are blocks-only, and 250 ms from every neighbour that they still hear. They are told at 400 ms,
and need a round trip and then 250 ms of their line. Only a body that such a neighbour pushed unasked would save that round trip.

**`whole-network` at a twentieth still breaks P2,** for 17 deliveries, by up to 1 s. Its medians are 1.2 to 2.9 s. About 33 clients hear one relay and at most one neighbour, and get no
transactions. They take 4 MB each from that relay, which is 2.4 s of its scaled port, and two of the blocks come 175 ms apart. At full size their networks should have
servers of their own, but that was not run. Relays that sign different heads, or none, cost a block 0.5 s more. The clients that take 20 s are cut off from everyone until the hijack ends.

## What failed

| Tried | Result |
|---|---|
| A begun stripe "ends" one gap after its next piece is due | It then looked 125 ms worse than a new one, so stripes were replaced as they began. With corrupt servers a block took 2,489 ms against 1,718, and `whole-network` sent 25 questions for each client against 5.6. |
| Believing that who has a block has its head | A server rebuilds the block from its mempool first. Blocks-only clients waited for such heads until 1,462 ms. |
| Stopping lanes as soon as others are asked for, and taking bodies after any slow block | The lanes were about to begin, and a new holder may be a rogue. Without both, later blocks beside `leave` and `old` rogues went from 1,047 and 1,075 ms to 740 and 850. |
| Repeating a question as a new one | It crossed the first train, restarted the stripe and used up the asker's allowance. |
| Doubting relays and granting tokens where there are no neighbours | Two overloaded crowds lost goodput, and one did not recover. |
| Keeping a leaf's least size through a hijack, to save holds | Heads of 68 KB were not pushed, which cost a round trip. |
| In a run of blocks, counting a parent late for the next once it has failed one | No gain: the p99 of the fourth went from 2,900 to 3,022 ms. |
