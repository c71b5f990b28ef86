# deadline-30: beside false sizes and heavy loss, a true download stands still

**Found by** `tessera-sim --rogues --seed 530012316`.

**How it showed.** A serving client lost half of its datagrams, and one relay announced false sizes. The true download of one block got three of five pieces, and
asked nobody again. Requests for the two blocks above it went on, although the client had both.

**Cause.** Those two had come as offers, and only a finished download ended the other downloads of its block. One of a false size then asked honest relays for
its bad segments without end. Under loss the budget allows a request every 400 ms, and that download stood first in line for each.

**Fix.** A client's download ends when its block is no longer wanted, however it came.

**Wrong guess.** That a download which has failed two checks must also go behind all others. In two stories with a false download of a block that was still
lacking, the parent came with and without that rule (at 33.0 and 37.1 s, and at 14.7 s in both), so it was dropped.

**Tests.** `Undelivered.AFalseDownloadEndsWhenItsBlockComesByAnotherWay` and `Following.ABlockThatComesByAnotherWay*`. Both failed before.

**Again,** after surveys got smaller. The block was still lacking this time, and its true description had come. The false one failed a check every half second and stood first in line, so the true one was first asked for after 3 s.
So the guess was half right: a description whose bytes have failed a check now goes last if it has a rival that has not, as a contradicted one does. That seed failed without this.
