# neighbour-5108: a stranger kept a volunteer copying its headers

- **Found by** a model tester, who read what a stranger's questions cost.
- **How it showed:** With two years of headers, 50 questions a second for one header more took a whole core, and a client's blocks took 5 to 13 s.
- **Cause:** Each read of older headers copies the tree, and a stranger chose how few it brought.
- **Fix:** A read for others at least doubles the tree. So all copies together cost twice the last. With the same two years, the volunteer used 2% of a core, and the blocks took 1.0 to 1.5 s (one run).
  A client's own missed blocks also go before a read of all headers, which an unknown hash in the API sets off.
- **Tests:** `Cases.stranger_keeps_volunteer_rebuilding_headers` and `Anchors.OthersCannotHaveTheTreeCopied…`.
