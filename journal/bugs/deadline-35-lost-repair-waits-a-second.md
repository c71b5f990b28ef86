# deadline-35: a lost repair waited a second

**Found by** a model tester, in a trace of `world-herd` in virtual time. Fixed.

**What showed.** A server lacked one datagram from 522 ms until 1,555.

**Cause.** A neighbour acknowledges a request alike whether it queues or lacks the bytes. If it had not claimed them, the client waited as long as for a
block that is still on its way there. A reply of one datagram is lost whole, so nothing ended that wait.

**Fix.** A short request waits only as long as its supplier has said. It also has a spare, as at a relay.

**Test.** `Downloading.AShortReplyThatANeighbourHasPromisedAndLostIsSoonAskedForAgain`, which failed before.
