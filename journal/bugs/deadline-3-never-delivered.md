# deadline-3: some blocks never get out, or never arrive

**Found by** sweeps of `tessera-sim`, with `--pools` unless stated. Rank 2. **Partly open.**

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

Each story failed before its fix.

**Open.** Seed 270119492 itself still fails (`Seed.ThatFailsDeliversEveryBlock`), and has not been read again since the sidestep.
Of these further kinds, two have a story that is expected to fail.

| Seed | What happens | What was weighed |
|---|---|---|
| 320019604 | On a one-way path, two or more carriers in a row have paths that answer polls and drop blocks. `HardWays.ABlockGetsOut*` | Sidesteps at later carriers too. The client would have to guess each of them and their number, at about one guess a second. |
| 320005834 | A rogue guide passes on attestations and keeps a race's loser back. The node lacks no work, so it seeks no one-way path. `RogueGuide.NorARacesLoser` | Every cut-off client would have to keep a one-way path beside its chain. |
| `--neighbours` 310013957 | The only carrier had garbled its own upload. The relays went on refusing that block from it, and it went on telling the submitter `received`. | Nothing was tried. |

**Cost.** A cut-off client whose block takes over 1.5 s sends some more polls through its neighbours, and may go on by a carrier although its chain was only slow.
A pool whose own upload has stood still for 2 s now polls through its neighbours too, who then see that it is a pool.
