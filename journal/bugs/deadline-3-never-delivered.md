# deadline-3: some blocks never get out, or never arrive

**Found by** sweeps of `tessera-sim --pools`. Rank 2. Six seeds were traced, and have five causes.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 270126999 | A client tried one-way paths only when its chain brought no attestations. A corrupt server passes those on, and no block. | It also tries carriers once a block, coming or going, has waited 1.5 s. | `RogueGuide.*` |
| 270117189 | A relay answers a carried offer from the address that the carrier chose. If that was the spare path's, the upload went straight into the hijack. | While a path is carried, so is what answers its spare's datagrams. | `SparePath.TakesNoUpload*` |
| 270109449 | After a relay's restart only the first path got a new pass. Offers went by the spare, with the old one, until its next poll up to 7 s later. | A refused pass takes the spare out of use until it has answered. | `SparePath.TakesNoOffer*` |
| 270110165, 500375 | A hidden address counted as a way only to a relay that hears half of the roster. With one relay left, the block never went out. | When no address has a better way, one to an isolated relay counts. That can expose the address where it stayed hidden before. | `LastRelay.*` |
| 270119492 | A carrier's own path to the relay answers polls and drops blocks, and it never tries its chain. | **Open**, as [deadline-8](deadline-8-carrier-tries-its-guide.md). | `Seed.ThatFailsDeliversEveryBlock`, expected to fail |

Each story failed before its fix. `--neighbours` seed 150002424, a fork of 105 blocks through neighbours, was not traced.

**Cost.** A cut-off client whose block takes over 1.5 s sends some more polls through its neighbours, and may go on by a carrier although its chain was only slow.
