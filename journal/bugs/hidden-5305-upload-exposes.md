# hidden-5305: an upload that was getting on exposed another address

- **Found by:** a model tester.
- **How it showed:** One hidden address was uploading 1 MB at 1.5 Mbit/s, and the second was exposed 2 s before the end. With no hijack, a public line of 1 Mbit/s exposed the first.
- **Cause:** Only a whole block counted as progress.
- **Fix:** Each byte that a taker acknowledges buys time, 3 s at most in hand. The price is that of the slowest upload that is worth waiting for: 0.33 Mbit/s, or what ends in half of the block's timeout.
- **Wrong guess:** That any new byte should count. A trickle, or a neighbour that lies, would then hold the block until it timed out.
- **Cost:** A hijacker that throttles the public line to just that rate, or a neighbour that acknowledges so slowly, delays a block by up to 30 s, where it was 7. The pool cannot tell either from a thin line.
- **Test:** `Cases.spare_hidden_address_exposed_during_upload`, also with `--thin`; `HiddenOnThinLines.*`.
