# store-14: after a log was lost, the scrub stalled on undo records

**Found by** a model tester, trying to break the fix of store-4, which had brought it. Rank 2. No release had it.

**How it showed.** A log was cut while the relay ran, and its 145 blocks came back from a peer, without the coins that they
had spent. The next pass, which had taken 8 s, was not over after 100 s, and a bit flipped meanwhile was not found.

**Cause.** Each block's undo record was worked out by a walk of its own, down to an image, in the middle of the pass.

**Fix.** The blocks are read first. Then one walk serves each run of up to 200 blocks.

**Test.** `Cases.scrub_stalls_on_lost_log`.
