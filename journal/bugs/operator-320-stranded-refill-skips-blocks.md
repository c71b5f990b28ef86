# operator-320: emptying pruned relays in turn lost retained blocks

- **Found by:** A model, by reading for operator-282.
- **How it showed:** Three relays retained 150 of 400 blocks, and the snapshot was 100 deep. After each had been emptied in turn, blocks 251 to 300 were on none.
- **Cause:** A relay that cannot replay the chain counts as stranded, and a stranded one took a snapshot of any depth.
- **Fix:** One that has lost its blocks takes no shallow snapshot while just one peer holds all that it is to retain. It names that peer and the depth that it needs.
- **Cost:** It then waits for the operator, or for the chain to grow.
- **Test:** `Cases.restored_key_jumps_to_snapshot`, with `--pruned`.
