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

A second measurement stamped each step inside a running relay, on a host with a load of 10 to 20. Typical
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

## Against 0.1.0, with forecasts and neighbours

`scenarios/edges/`, by turns, seeds 601, 602 and 603, in ms, the worst client of the worst block. Seed 601 ran on idle
cores, and the others (and 601 for the uplinks of this build) at raised priority on a machine with a load of 50 to 160.
The commit before forecasts (b438e55) ran seed 601 only.

| Case | 0.1.0 | Before forecasts | Now |
|---|---|---|---|
| Uplink of 5 Mbit/s, unseen block | 2,751, 2,785, 2,724 | 2,743 | 2,752, 2,744, 2,727 |
| Uplink of 20 Mbit/s | 755, 702, 722 | 781 | 753, 699, 728 |
| Sent ahead, 5 Mbit/s | 112, 102, 82 | 110 | 120, 85, 82 |
| Sent ahead, 20 Mbit/s | 46, 38, 35 | 54 | 54, 30, **77** |
| Downlink of 3 Mbit/s | 4,636, 4,643, 4,665 | 4,663 | 4,582, 4,839, 4,630 |
| Far | 1,301, 1,646, 1,388 | 1,305 | 1,369, 1,616, 1,377 |
| Far, with a mempool | 1,686, 1,507, 1,367 | 1,592 | 1,576, 1,514, 1,377 |
| 5% loss | 737, 713, 744 | 755 | 701, 771, 725 |
| 20% loss | 1,150, 1,055, 1,211 | 1,082 | 1,017, 1,214, 1,013 |
| 20% loss, with a mempool | 1,771, 1,501, 966 | 947 | 1,134, 1,030, 1,343 |
| MTU of 1,280 | 669, 742, 650 | 636 | 630, 772, 652 |
| Empty block | 112, 142, 107 | 112 | 111, 100, 106 |
| 4 MB, sent ahead | 992, 851, 834 | 1,007 | 885, 736, 644 |
| 4 MB, unseen | 1,912, 1,902, 1,960 | 2,345 | **2,193, 2,094, 2,086** |
| 20 small blocks at once | 670, 569, 791 | 628 | 712, 632, 734 |
| 5 full blocks at once | 1,649, 1,589, 1,643 | 1,597 | 1,393, 1,568, 1,774 |
| Wrong forecast, 3 Mbit/s | 4,761, 4,674, 4,727 | 4,776 | **5,000, 4,909, 5,061** |
| Wrong forecast, 10 Mbit/s | 1,872, 1,886, 1,822 | 1,872 | 1,813, 1,885, 1,989 |
| Wrong forecast, 50 Mbit/s | 857, 760, 796 | 841 | 816, 791, 766 |
| An idle relay, one run: % of a core alone; with 20 clients | 0.41; 0.71 | 0.39; 0.71 | 0.45; **0.87** |
| All traffic of three such relays, KB/s | 14.3; 28.4 | 14.7; 29.2 | 14.9; 29.4 |

A wrong forecast costs a 3 Mbit/s client 0.2 to 0.3 s, at the edge of P2, probably for pages that are in flight when
the block comes. The unseen 4 MB block is 6 to 15% slower, and was so before forecasts; that was not traced.
