# deadline-43: three rare faults on the way up

**Found by** sweeps of `tessera-sim`, about 17,000 seeds in each family.

| Seeds | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `--pools` 662000501 | A one-way path took 7 s to find, and a block was late each way. | A carrier had lost its relay, but its spare path to that is polled only every 7 s, and still counted as open. It sent what it carried there, and not to its guide. | A spare is in doubt once three polls of the other path are unanswered, since their repeats go to its address too. | `SparePath.DoesNotKeepARelayInReachAfterACut` |
| `--neighbours` 830002123, 830002969, 830016433; `--pools` 830017858 | Of a fork of 105 blocks, one was saved in each round trip. | Neighbours were not offered a block while the relays deferred its parent, even if those had since been cut off. | Only relays in reach count. | `LongLine.BringsTheReceiptsOfARunAllAtOnce` |
| `--pools` 830006247, 830006986, 830013843, 830002730, 830015666; `--neighbours` 830005236 | A pool that heard only replays sent up to 15,000 datagrams in a second. | Blind pushes of small blocks were bounded only by the client's questions, and each replayed answer pays for one. | They have a rate of their own, of 300 a second. A block of one datagram gets no repair data. | `Seed.ThatOnceFailedHasADeafPoolPush…` |

**Wrong guess.** That longer gaps between the pushes of a long run would do. Replayed answers also move a path to another address, and each address is a new way with no gap yet.
