# Where the time went, and the floor beside it

## The problem

A run gave the time to all and a curve for each class. To learn why the attack took 2 s when light needs
0.46, a model tester had to write a throwaway simulator with taps on every datagram. Delivery is about to
be replaced by pushed lanes, and that work needs the same answer from every run, on either clock, at up to
71,000 clients.

## Where to look from

| Option | For | Against | Kept |
|---|---|---|---|
| Callbacks from the download | It knows what each request is for. | It changes the product, and goes when the download goes. | No; not built |
| Every datagram on the emulated links, as the throwaway did | It sees each loss. | About 280 sends for each client and block under attack: over 100 million rows at full size. | No; not built |
| The client's boundary: its `Listener`, its outbox and what it is handed | Headers, announcements and requests keep their layouts, so it outlasts the mechanism. One place serves both clocks. | It does not see a loss, only the asking again. | Yes |

Three numbers ride on each `have` record, so the history has no more lines than before, and a check of
several hosts' histories gives the same tables. Events stay in each client, 24 bytes for a run of
datagrams, and only the slowest clients are asked for theirs. That took 1.2 KB a client for four blocks.
Keeping only the last clients to finish would be smaller, but those are the ones that were cut off, which
are not timed.

## What is repair

The throwaway ended the data step at the last datagram that nobody had asked for twice. That hides a loss in
the sketch behind the transactions that follow it. Starting repair at the first request for lost bytes errs
the other way: one stripe is mended while seven still flow. So each gap between two data datagrams belongs
to the datagram that ends it. A request that is lost makes its whole wait repair, the first round trip
included.

## The floor

It has no constant for validation or for a sketch, so that it is the same on every host and for every
protocol. On an eighth of `world-attack.toml` with four blocks, in virtual time, it is 80 / 373 / 466 ms
(median, p99, last), and 256 ms if all had forecasts. The tester's separate model of the full size gave
78 / 357 / 464 and 229, with 12 ms of validation. The graphs differ, so this is agreement in size and no more.

For the scenario of 71,000 clients and 4 MB blocks, over random neighbours, it is 992 ms. It treats each
block alone, so it does not know that a rival shares the line, or that a cut-off client has missed
transactions.

## A history of 71,000 clients

`check_bench` makes up a history of 1.7 million records, with about 4 million links between neighbours. The
times are of one core, one run each, on a loaded machine. The summary's digest was the same after each step.

| The verdict | 14,350 clients | 71,000 clients |
|---|---|---|
| Before | 9.1 s | 187 s, 4.1 GB |
| A set of one span is held in place | 5.8 s | not run |
| And a link is skipped if its server has nothing new | 4.9 s | 113 s, 4.3 GB |
| And links are kept by client, and only servers are settled in rounds | 6.1 s | 70 s, 4.6 GB |

What is left is 48 passes over all the links. They are independent and could run on several cores, but 70 s
is small beside the run itself.
