# deadline-3: some blocks never get out, or never arrive

**Found by** sweeps of `tessera-sim`, with `--pools` unless stated. Rank 2. **Fixed.**

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 270126999 | A client tried one-way paths only when its chain brought no attestations. A corrupt server passes those on, and no block. | It also tries carriers once a block, coming or going, has waited 1.5 s. | `RogueGuide.*` |
| 270117189 | A relay answers a carried offer from the address that the carrier chose. If that was the spare path's, the upload went straight into the hijack. | While a path is carried, so is what answers its spare's datagrams. | `SparePath.TakesNoUpload*` |
| 270109449 | After a relay's restart only the first path got a new pass. Offers went by the spare, with the old one, until its next poll up to 7 s later. | A refused pass takes the spare out of use until it has answered. | `SparePath.TakesNoOffer*` |
| 270110165, 500375 | A hidden address counted as a way only to a relay that hears half of the roster. With one relay left, the block never went out. | When no address has a better way, one to an isolated relay counts. That can expose the address where it stayed hidden before. | `LastRelay.*` |
| 270119492, in part | A carrier's own path to the relay answers polls and drops blocks, and it never tried another. | A [sidestep](deadline-8-carrier-tries-its-guide.md). | `Carriers.WhoseOwnPaths*` |
| `--impostors` 310000640 | The node's own paths do that, and its only good neighbour cannot answer it. | After 2 s with no upload under way it tries carriers, which then win two polls in three. | `OnlyNeighbour.ThatIsNotHeard*` |
| `--neighbours` 150002424 | Each of 105 downloads found out for itself that the near relays send no blocks, and the budget let one request out every 400 ms. | A source that has ignored nine requests in a row, for any blocks, costs a second more for 5 s. | `OnlyNeighbour.BringsALongBranch*` |
| `--neighbours` 310018902 | The offers of a pool's blind pushes took every token, so it could not ask about a block. | They leave as many as upkeep does. | `OnlyNeighbour.TellsOfBlocks*` |
| 310002850 (14 s late) | A guide whose polls had been lost was given up for 20 s, although its attestations came. | Any word from it has it polled. | `OnlyNeighbour.WhoseAnswersToPolls*` |
| 270119492, 320019604, 330017671 | On a one-way path, two or more carriers in a row have paths that answer polls and drop blocks. Carriers keep nothing, and hear no answer. | After 0.7 s the client deposits the block with its carriers. A carrier that is on one-way paths itself does the same. | `LongLine.*`, `OneWayCarrier.*` |
| 320005834 | A rogue guide passes on attestations and keeps a race's loser back. The node lacks no work, so it sought no one-way path. | A loser that has been sought for 1.5 s counts too. | `RogueGuide.NorARacesLoser` |
| `--neighbours` 340017624 | The only carrier had not measured its uplink, and took it for 1 Mbit/s. What it served and carried took all of that, so its uploads hardly left. | That is charged only to a measured uplink. | `OnlyNeighbour.UploadsABlockWhile*` |
| `--neighbours` 310013957 | The only carrier had garbled its upload, and the relays went on refusing that block from it. | A relay forgets a bad body after 3 s. | `OnlyNeighbour.WhoseFirstUpload*` |
| 450004530, 440002616 | The only relay that had a race's loser lost its disk. The block had come to the hidden address, so the pool took it to be out. | That ends once every relay in reach has named all its branches, without the block, for 7 s. | `OnlyHolder.*` |
| `--neighbours` 510004077 | The same loss, with servers that had the block from that relay. They passed its offers only to the relays, on paths that drop blocks. | After 1 s such offers go to neighbours too. | `LongLine.OfServers*` |
| A story | A rogue guide passes on attestations, which covered only the tip, and never names a race's loser. A signed manifest does not help, since the guide withholds that too. | An attestation [marks the side blocks](../signed-words.md). A mark that no announcement fits counts as a loser that is sought. | `SecretiveGuide.ARacesLoser*` |

Each story failed before its fix.

**Wrong guesses.** Deposits first waited until no relay held the lease, and then had the last lane of the uplink. Relays that get nothing
ask without end, and the answers to them left that lane no time. With a better lane, deposits to three carriers followed each other and kept the real
upload off a 4 Mbit/s line, as a model tester found: 10 to 13 s for 990 KB, where it had been 4. A rest now follows each, and nine runs took 3.7 to 5.2 s (`SoundCarriers.*`).

**Limit.** Blocks are deposited three at a time, so five of 100 KB took 5.1 s through three such carriers.

**Cost.** A cut-off client whose block takes over 1.5 s sends some more polls through its neighbours, and may go on by a carrier although its chain was only slow.
A pool whose own upload has stood still for 2 s now polls through its neighbours too, who then see that it is a pool.
A stalled block goes once more to each carrier in use, and again after 1, 2, 4 and every 8 s. Senders that prove no address can hold three of a server's eight places for offers.
A guide that shows a hidden address only announcements from before a race's loser can have that block sent from there.
