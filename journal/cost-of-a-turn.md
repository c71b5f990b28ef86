# What a client's turn costs in the real lab

## The problem

At full size, real time was two to three times virtual time, and lanes had made the herd slower ([figures](figures-with-lanes.md)). The guess was that decoding and more bytes filled the lab's cores.

## What profiles showed

All are of real time on a busy machine, with the run put ahead of other work.

- **The guess was wrong.** Decoding is shared in the swarm, and copies and comparisons were 8% of its time. The profile of `world-herd` at 55513e8b was flat: no function had over 5%.
- **Time goes with messages.** The swarm took 340 CPU-seconds for five blocks and 214 sends for each client and block, so 22 µs a send. Each wakes a client whose state has left the cache.
  Between blocks, polls alone kept 5.5 cores busy.
- **Lateness makes messages.** With no attack, late clients searched for chains, carriers and new parents. Starved further, the run did not recover in 30 s.
- In the attack at a quarter, `advance` was 38% of the swarm, `receive` 18%, and sending through the kernel 11%. Within `advance`, the relays' contacts were 11% and the neighbours 8%.

## Tried: prefetching a client's state

A client's own object has 12 KB, and its eight contacts 14 KB more. Each call of `advance` drew one of these ways at random, and was timed by the cycle counter, over 3.6 million calls of one run.

| Prefetched at the start of a turn | Cycles |
|---|---|
| Nothing | 34,800 |
| The client's object | 32,000 |
| Contacts, paths and freshness, when they are due | 32,600 |
| Both | 30,000 |
| Both, and the neighbours | 29,400 |

The best saves a sixth of `advance`, which is 6% of the swarm and nothing for a user. It needs code in every module, so it was not kept: [the trial](cost-of-a-turn-prefetch.patch), on 11188dd0.

## The choice

Send fewer messages, and let a datagram wake only the module that it is for. See [chatter](chatter.md) and [lanes](lanes.md).

## A trap

With `sched_autogroup_enabled`, `nice` counts only within a terminal's own group of processes. A full-size run at `nice -20` got 5 of 32 cores, and took 30 s for a block.
