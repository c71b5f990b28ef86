# relay-5404: anything counted as progress in a resync

- **Found by:** a model tester.
- **How it showed:** A restarted relay stayed "catching up" for good, and after a rolling restart no client got a block. One way was a liar that named a new child of the genesis block each second. The other was an honest peer on an invalid branch,
  whose first block bcoin leaves unjudged.
- **Cause:** Each new header, byte and validation put off the moment at which a peer's tip counts as unfetchable. Each retry of an unjudged block did too.
- **Fix:** `Resync::on_progress` takes the block, and counts it only if it has more work than the relay's tip, or leads to a peer's tip that has. A trickle of bytes does not count, nor does showing an unjudged block again.
- **Cost:** A relay that needs over 2 s for the headers of a fork, up to its own work, advertises its old tip meanwhile.
- **Not done:** The verdict that bcoin gives on the branch's descendant is still dropped, so the branch stays unjudged.
- **Tests:** `Cases.liar_keeps_restarted_relay_silent` and `Cases.invalid_rival_keeps_restart_silent`.
