# operator-320: emptying pruned relays in turn lost retained blocks

- **Found by:** A model, by reading for operator-282.
- **How it showed:** Three relays retained 150 of 400 blocks, and the snapshot was 100 deep. After each had been emptied in turn, blocks 251 to 300 were on none.
- **Cause:** A relay that cannot replay the chain counts as stranded, and a stranded one took a snapshot of any depth.
- **Wrong guess:** That it is enough to wait while just one peer holds all the retained blocks. A model tester lost them where no peer had all.
- **Fix:** One that has lost its blocks takes no snapshot that skips a block which it is to retain and a peer holds above any lasting damage. It names the block and the peer for a deep enough one.
- **A fault of that fix:** A model tester found that only an empty relay believed its peers about a loss, and not one that was restored, or restarted in mid-refill. Any testimony of a greater height now counts. It also demanded snapshots that could not help: below a second damaged block, or from a relay with a validator (`Cases.two_holes_strand_refill`, `Cases.refill_advises_validator_relay`).
- **Cost:** It then waits for the operator, or for the chain to grow, where it used to come back by itself.
- **Test:** `Cases.restored_key_jumps_to_snapshot`, with `--pruned`, `--backup` and `--raised`.
