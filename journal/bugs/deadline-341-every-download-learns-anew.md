# deadline-341: a long run of blocks never came while relays described them and sent none

**Found by** a sweep: `tessera-sim --neighbours`, seeds 1011106866 and 1011109877.

**How it showed.** The relays' paths dropped only blocks' bytes. A client that lacked 200 small blocks got about one in two seconds, though a neighbour had described them all.

**Cause.** Answers to polls kept the relays' paths looking sound, and a failure is forgotten after 5 s. So each download first tried two relays. Those requests took the whole budget,
and a download that had failed twice went to the back of the line, and was forgotten there.

**Fix.** Once a client has lacked a block for 1.5 s, it doubts each relay path that has neither delivered lately nor told of a queue. A neighbour that holds the block then goes first.

**Cost.** In an overload that loses requests, more of them may go to volunteers. That was not measured.

**Test.** `LongRuns.ComeFromANeighbourWhileRelaysDescribeThemAndSendNone`.
