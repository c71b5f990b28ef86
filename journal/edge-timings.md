# What timing the edges found

The usual scenarios have fast pools and clients of 50 Mbit/s or more. `scenarios/edges/` was written
to try everything else, and its first runs broke a promise in three ways. All figures here come from
a shared host, with a load of 40 to 80 on 32 cores.

## A thin uplink carried the block once for each relay

A pool with 5 Mbit/s needed 9.3 s to give a relay an unseen 1.5 MB block; P1 allows 4.6 s.

A large body is meant to go to one relay at a time, and that relay kept its turn for a round trip
plus 60 ms after each request. But the first push overflows a 100 ms queue, and a relay waits up to
300 ms for a push's lost end. By our reading of the code the turn then passed to a relay that had not
measured the link, whose lost requests soon counted as "beyond the block's size", after which every
relay was served.

A relay that has answered now keeps its turn through 400 ms of silence, and up to three times the
block's size. One that never answers loses it as early as before. The block takes 3.0 s, of which
2.6 s is the datagrams' own time.

## A slow client idled during its first block

At 3 Mbit/s, 3 of 12 clients missed P2 on their first block (5.4 s); later blocks took 4.7 s. Before
the link is measured, requests are sized for 50 Mbit/s and lose their ends. The client then waited
for those ends at 3 Mbit/s, and took the loss as a reason to go below the rate that it had just
measured. Now it waits for at most two requests' worth, and the loss of an oversize reply does not
lower the rate. First blocks take 4.6 to 4.7 s.

`tests/attacks/thin_links_test.cpp` fails without these two changes.

## A replaying relay stood still for 6.6 s

One block in the middle of a replay came 6.6 s after its parent was held. The first guess was the
fetcher's idle limit of 10 s, but the times did not fit. Logging the link in another run showed 27 MB
in flight while the measured rate fell to 35 to 55 Mbit/s. Deadlines were "all in flight, at the
present rate", so a lost request could be waited for that long. They now count two windows at most.
The stall did not return. It has no deterministic test.

After that fix the scenario, then with 50 full blocks to replay, still missed P1 by 0.9 s: validation
takes about 70 ms a block, and the checker counts a relay as live 3 s after it starts. The scenario was
cut to 30 blocks for a while. It has 50 again since relays [check ahead and on every
core](validation.md#checking-before-the-last-byte).

## Last byte to announcement

`given` used to be stamped after matching and hashing, which hid about half of the time. It is now the
arrival of the last datagram. Medians of 20 blocks sent ahead, in ms:

| Match the sketch | Parse and hash | Digests | Write | Spending rules | Commit | Coins | Cache |
|---|---|---|---|---|---|---|---|
| 7.0 | 6.5 | 1.5 | 1.1 | 4.4 | 2.0 | 1.0 | 1.2 |

| Tried | Result |
|---|---|
| Reusing the ids of mempool transactions, after comparing their bytes | Parsing fell from 6.5 to 4.3 ms. Kept. |
| glibc's mmap and trim thresholds; huge pages | No gain above the noise. |
| Prefetching matched transactions | No gain above the noise. Dropped. |

A second round stamped each step inside a running relay, on a host with a load of 10 to 20. Typical
values in ms, for the first blocks of a run:

| Step | Before | After | Change |
|---|---|---|---|
| Match the sketch, small mempool | 2.2 | 0.8 | Wtxids lie in one list, which the compiler hashes eight at a time; matches are prefetched. |
| The same after 25 blocks, 0.4 s apart | 5 to 9 | 0.8 | |
| Copy the body into the block | 1.2 | 0 | It is moved. |
| Both merkle trees | 2.8 | 1.5 | No thread is started when all ids are known, and nodes skip OpenSSL's buffering (0.9 to 0.67 ms a tree). |
| Digests | 1.5 | 1.4 | |
| Write, spending rules, signature cache | 4.7 and more | about 2.5 | They run side by side. Coins are looked up 32 transactions at a time, as half of the rules' time was one cache miss. |
| Sync, then apply the coins | 2.0 | about 1.1 | Side by side; a failed sync takes the coins back. |
| Repair data and cache | 0.6 to 1.6 | 0.2 | Repair data is made during validation. |

The two "about" values are the longer of the steps that now overlap, and were not stamped again.

| Also tried | Result |
|---|---|
| SHA-256 of 16 messages at once, with AVX-512 | Digests 1.2 to 0.6 ms, but a merkle tree only 1.0 to 0.9, and 4,000 wtxids 1.8 to 1.5. Not worth 170 lines. |
| Huge pages for the heap, by `GLIBC_TUNABLES` | The first 13 blocks took 8 to 12 ms, and later ones up to 32, against 9 to 17 without. Presumably this virtual machine hands free huge pages back to its host. Dropped. |
| Lending the validating threads to the merkle trees and the digests | Nine blocks took 10.5 to 17.5 ms, against 7.6 to 16.2 without. Dropped. |

The sync stays on the path: it also writes the work floor, which must be on disk before the
announcement. Clearing fresh memory for the body, before the sketch is read, takes about 1.2 ms more.
