# neighbour-18: behind a low serving cap, a client now and then used half of it

Rank 2. What was left of client-33. **Found by** `Cases.low_serving_cap_collapses`, which failed by chance.

**How it showed.** Behind `--serve-mbit 3`, 3 of 144 first blocks of 1.2 MB took 5.2 to 5.4 s, and the others 4.1 s at most.

**Cause.** In a capture each reply was 8 datagrams at once, a pause, and 4 more. The client took the pause for the time that those 4 had needed, though the
server's cap charged it for the 8. That halved measure gave requests of 12 datagrams again.

**Fix.** In a neighbour's reply, the datagrams that come first and together count too.

**Test.** `Link.APauseAtTheSenderIsChargedToTheBurstBeforeIt`.
