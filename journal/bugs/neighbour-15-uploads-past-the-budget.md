# neighbour-15: a cut-off volunteer's guide drew a block as an upload without end

Rank 3. **Found by** a model tester.

**How it showed.** A guide offered a volunteer its own tip, and then requested that again and again. With 5 Mbit/s and 10 MB a day allowed, the volunteer sent 19.6 MB in 8 s.

**Cause.** Uploads leave from the client's own port, so nothing charged them, though this block was not being carried anywhere.

**Fix.** What a neighbour draws of a block that is not being submitted is charged to the serving port, as a carried upload. Only relays can draw on the stock.

**Test.** `Cases.guide_draws_uploads_past_budget`, which failed twice without the fix for its finder.
