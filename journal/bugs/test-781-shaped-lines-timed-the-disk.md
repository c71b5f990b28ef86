# test-781: two cases on shaped lines timed the machine's disk

- **Found by:** `Cases.shaper_other_rates_starves_tips` and `Cases.catching_up_starves_new_tips`. Five at a time and beside several builds, they failed in 9 and 4 of 10 runs.
- **How it showed:** One `tip` came up to 21 s late, mostly at the same moment on all lines, whatever their rates.
- **Cause,** as inferred from that: `follow --blocks` prints a `tip` once its file is synced, and the shared disk had stalled. Five runs in which no sync of a probe took over 0.5 s all passed, with 4.0 s at most.
- **Fix:** The clients keep their blocks on a file system in memory. The lines, the blocks and the bound are the same.
