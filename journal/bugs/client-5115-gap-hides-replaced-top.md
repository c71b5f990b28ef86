# client-5115: a gap without headers hides that the block below it was replaced

- **State:** Open, and no exact fix is possible. **Found by** reading: it was [a stated limit](../deliveries.md#limits).
- **How it shows:** A follower stops on block 21, which loses its race. Every relay is then started from a snapshot at 2,200. Plain `follow` tells the gap 22 to 2,200, so the winner at 21 is neither delivered nor in a gap.
  `--ordered` ends with exit code 2 and says that it cannot tell. The API answers 404, and names the height at which the relays' headers begin.
- **Cause:** Nobody has the headers that would lead from the relays' chain down to that block. All that the client can hear is the same whether it won or lost.
- **Not done:** Beginning each such gap 100 blocks lower. In nearly every case it would call blocks gone that the user has, which would come twice if a relay got them back. And it would still miss a deeper fork.
- **What would end it:** Snapshots that carry all headers, which cost 84 MB a year.
- **Test:** `Cases.gap_hides_replaced_top`, expected to fail.
