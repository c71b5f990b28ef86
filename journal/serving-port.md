# A serving port among strangers, on a slow line, and on a budget

## The problem

Release 0.2.0 bounded every list and allowance of a serving port, and gave each to whoever came first.
On real processes, 79 kbit/s of offers stopped a port from carrying any block, questions for headers from eight networks
starved its users, mute servers kept all of a client's 32 places, and a 10 Mbit/s line was sent twice what its users needed.
Reading every list for the same fault found seven more, each now a test in `tests/edge/neighbours/strangers_test.cpp` or beside it:

| What | How a stranger took it |
|---|---|
| The 128 who wait for receipts, and those who wait for a description | Both were rings, which any sender could turn. |
| A waiter's receipts | They were counted unchecked, so a few forged ones kept the true one out. |
| The way up | Each offer of an old block with a new nonce spent the server's own budget of questions, and its neighbour's allowance of signature checks. |
| Standing requests | 256 one-byte requests for a block that never comes filled the table from the best lane. Renewing them was free. |
| Greetings | Forged sources spent the one allowance, so every session ended within three minutes. |
| News | It was not rationed, so 1,024 watchers in one network went ahead of everyone else. This one has no test of its own. |
| The rate | Once loss slows a port, whoever feigns loss can slow it. |

## Two rules for all of them

A *rate* is shared by `Usage`: a network gets no more than all have left unused. A *list* is shared by `Places`: the network
with most gives up its oldest. Neither reserves anything, so one honest network can still use an idle port.

- **Three rations, not one.** An answer of headers is 27 KB. With many askers one such answer takes the unused part below zero,
  and short questions would be refused with the long ones. A floor under each network's share would let the long ones pass the cap.
- **Offers go up by network, or else by block.** At the second hop all of a carrier's offerers are one network, so by network
  alone the strangers behind a carrier would spend its share.
- **A renewal of a session is proven by the poll that goes before it**, since both have the same nonce. That needed no new message.

## Places for offers

Any byte used to renew a place. Options:

| Option | Why not, or why |
|---|---|
| No place for a block that a relay has signed for | It ends the cheapest attack. But one header with real work, offered from eight networks, does the same, and a block whose only relay lost its disk could not be brought again. |
| A least rate for each upload | It shuts out honest slow lines, and eight times that rate still holds every place. |
| **Charge a network for the time that it holds places, divided by what the upload has brought** | Chosen, with signed blocks in spare places only. A newcomer has held nothing, so it enters at once. |

Against the 79 kbit/s, a block is now saved in 0.5 s, where it timed out after 30.

## A slow line

Twenty users each need 1 MB through a 10 Mbit/s line, from a port whose cap is 200. The figures are single runs of bytes sent over bytes
needed. Framing alone makes 1.05. The simulated line queues 100 ms, and the real one (`tc tbf`) 300 ms.

| Rule | Simulated, first block | Later blocks | Real, first block |
|---|---|---|---|
| Askers report their loss, and the rate moves as a relay's does | 4.1 | 2.2 | 1.85 to 2.05 |
| The port counts what is asked again within a second, and halves on heavy loss | 2.3 | 1.16 to 1.28 | |
| It cuts to a third, and binds only networks that have lost data | 2.4 | 1.15 to 1.32 | 1.25 to 1.35 |
| The same, once the rate regrew quickly after a cut | 2.5 | 1.33 to 1.47 | |
| **Later cuts are by a third, and growth is cautious above half of the rate that overflowed** | 2.4 | 1.12 to 1.16 | 1.05 |

Reports failed for two reasons. A full queue drops whole replies, of which an asker reports nothing. And 20 MB lost in the first second
are reported at the pace of the repairs, so the loss seemed not to fall with the rate, and the cut was undone as useless.

Wrong guesses: that the first block could come to 1.4 in the simulator. The port has sent 8 MB before it can know anything.
Starting slowly would mend that, and delay the first herd of every well-connected server; it was not tried.
Forgetting all earlier replies at a cut also forgot who had lost them. Those networks went on at the cap and caused further cuts, to 5 Mbit/s.

The first defence against feigned loss ignored networks that ask for over four times the median. It was dropped on arithmetic: heavy cuts take
only 2 MB of repeats, which a few networks can share. Binding only those who lose needs no judgement of who lies.
A feigner still lowers the port's rations and its estimate of waits, and one of its replies, once begun, is finished before the next.

## The daily budget

A server with 40 cut-off users and no transactions sends 177 GB a day, and the default cap allowed 2.2 TB. The default of 30 GB fits a
rented server's 1 TB a month, and its first half covers a day of herds.

A bucket that refills was rejected: it allows twice the budget in one day, or else half on average. A day from midnight UTC is exact.
A port cannot check that a client has no relay, so the claim, which is a request for an attestation, only opens the second half, and networks share that.
With at most *what is left* for each, a server's only user would get half of the budget; with four times that, eight greedy networks
would leave 3%. Twice gives two thirds and 6%. The total is saved in steps of a thousandth, rounded up, so a crash forgets at most what left since the last save.

## What remains

An IPv6 allocation has 65,536 networks, and gets a share for each. Forged greetings at over 2% of the cap make *new* sessions a matter of luck.
A budget is something to exhaust: 30 GB of downloads from many networks leave a default server little until midnight.
