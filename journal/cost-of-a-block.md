# What a block costs a real client

## The problem and the floor

`tessera-client follow` was seen to take 30 ms of processor time for a block of 1.5 MB, and 68 ms with no mempool, where the floors are 2 and 4. The aim was a third of that. **It is missed.**

## Measured

`bench/client/run`, seed 1, in real time: eight processes on home lines, with no neighbours. It takes off what a run of empty blocks costs, which is 7 to 8 ms in the 3 s of a block. The machine had a load of
45 to 100 on 32 cores, so the lab delivered datagrams in batches, and the figures are rough.

| | With a mempool, ms | With none, ms | Its wake-ups |
|---|---|---|---|
| Without naps, two runs | 8.8, 9.4 | 17.5, 16.6 | 290, 178 |
| With naps, two runs | 10.0, 11.7 | 14.9, 17.1 | 101, 109 |

The last run was under `perf`. So a nap saves half of the wake-ups or more, and any gain in time is within the noise. The first report had 913 wake-ups, which is a line that delivers each datagram
by itself. There the nap should gain most, and that was not measured.

The profile is flat. As shares of all that a process used, idle work included:

| | With a mempool | With none |
|---|---|---|
| SHA-256 | 7% | 17% |
| Matching short ids and copying | 11% | 3% |
| Taking mined transactions out of the mempool, with `free` | 12% | |

The kernel has a quarter, of which wake-ups and the state's files are most. No other function has 3%.

## Next

- Every transaction is parsed twice and goes through two merkle trees twice, for its page and for its block. A page needs only one flat hash of its wtxids, but that is a new form of page.
- A mempool frees three allocations for each mined transaction, in cold memory.
- A turn visits every module. Among empty blocks a client wakes 40 times a second, for about 60 µs each. Each second's housekeeping wakes two more threads though nothing has changed.
- Measure on an idle machine first, and with neighbours.
