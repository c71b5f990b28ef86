# deadline-9: some fresh seeds miss a deadline or send too much

**Found by** sweeps of `tessera-sim`: 45 of 80,000 seeds at 9eb7dc3. Rank 3. **Open.**

| Seeds | What shows |
|---|---|
| `--neighbours` 270107835, 270109692, 45019992; `--pools` 270119486 | The blocks of a fork of 105 are late, or saved late, through neighbours. |
| `--pools` 270121533; `--neighbours` 6025 | A node sends up to 27,434 datagrams beyond its rate, the last a `request_status`. |
| 270124198 | The same with 5,766, the last a `subscribe`. |
| 110056460 | A live relay is silent while it listens for its earlier announcements. |
| `--impostors` 41, 80, 90 (3 of 140) | The same, on a chain of 1,200 blocks. |
| `--neighbours` 741310, in some builds | A carrier uploads to relays whose paths drop blocks, and tells its next hop `busy` for 4 s. |
| `--pools` 270118342 | A client has a block 7 s late. |

**Cause.** Not traced.

**Tests.** `Seed.ThatFailsKeepsItsDeadlines*`, expected to fail.
