# Spending a volunteer's budget evenly

**Problem.** Clients that have a relay could use half of a server's 30 GB, as fast as they liked. At the size of `whole-network` that
lasted 5.8 hours, and until midnight the relays then carried everything. `capacity` did not count the budgets and said `met`, and nothing told an operator.

**What no rule can give.** At that size the calm halves together are 1.3 GB/s, the relays' ports 10, and clients lack 108 GB of a block. So an even day is a slow day: the floor is
7.7 s. Each server would need about 120 GB. The gain is that the shortage shows from the first hours and has a figure, and that the reserve stays.

## The rule

Rule 6 of `daily_budget.h`. The server keeps how far it is ahead of an even pace. From half of an hour's worth to all of it, it turns away ever more networks.

| Option | Why it lost. None was built. |
|---|---|
| A line from midnight to midnight, on the day's total | It needs no state, but 5 GB for a hijack at 01:00 would stop all calm service until 08:00, also where budgets suffice. |
| One threshold for all networks | A server would serve one block at full speed, fall silent in the midst of the next with its lanes still held, and rest for minutes. |
| A fixed pace | Heads, news and hijacks also come out of the first half, which would then end before midnight. |
| Giving the reserve out as the day ends | The evening would be faster than the morning, and the manual promises the half. |

The lead is at least 32 MB, so a budget of under 64 MB is spent as before.

## Measured

Virtual time, one run each. It is `whole-network` at an eightieth (875 nodes, ports of 125 Mbit/s), with no attack and four blocks 30 s apart. The budgets allow 550 KB
from neighbours for each client and block. The run ends 7.4 s after the last block, which cuts that one short where it is late.

| Servers | Seed | Each block, s | Reach | KB from neighbours | Turned away |
|---|---|---|---|---|---|
| With whole budgets | 71 | 2.3 2.0 2.2 2.1 | 100% | 2,016 | 0 |
| None, as after the former cliff | 71 | 12.9 13.2 13.6 | 20% | 0 | |
| At 18:00, if a client tried one server | 71 | 2.6 5.0 4.5 4.2 | 99.9% | 1,968 | 84% |
| The same with 11 | 71 | 7.8 14.1 9.8 | 36% | 988 | 97% |
| The same with 24, as the lab now has it | 72 | 10.3 12.7 11.8 | 40% | 851 | |

**The wrong guess** is the third row. I took a server that can afford a quarter of the demand to welcome a quarter of the networks. But a client goes on to
its other neighbours, so those servers were sending 3.6 times their pace, and the run showed no state that lasts. In the fourth row they were still moving away from the start that
the lab had given them. The last is still 1.5 times the pace, so the lab is somewhat kind to a shortage. Where the budgets suffice, a server is not ahead at all, and the
hour makes no difference. Overloaded relays did not make clients pose as cut off: they asked for 0.02 attestations a block.

## What a model tester found

On real processes, turning away began and ended where it should, and cut-off clients were served meanwhile.

- By reading: one network that kept asking held the server at its own place in the order, and so had half of the others turned away. Its usage now moves it forward (`Day.OneGreedyNetworkTurnsNoOtherAway`).
- A restart gives a new lead to a server that was idle earlier in the day. It never passes the even line so, and the state's format stays.
- Relays of 0.5.0 do not list a server while it turns anyone away, since its request is longer. Relays are upgraded first.
- `capacity` said that clients with every transaction need no budget. It now counts the heads.
