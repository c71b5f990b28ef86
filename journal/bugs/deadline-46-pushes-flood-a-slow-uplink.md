# deadline-46: a server learned nothing from the loss of its pushes

**Found by** `HomeServer.SendsAboutWhatIsNeededAndKeepsItsLineBusy`, once clients with fewer than eight lanes were pushed large blocks too.

**How it showed.** A port with a cap of 200 Mbit/s on a line of 10 sent 3.3 times what its first block needed. The test allows 2.75.

**Cause.** Only repeated requests lowered the rate. The port pushed 16 MB, and began to learn only when its receivers had given up on their lanes.

**Fix.** The message that stops a push tells of its heavy loss. `Uplink` counts that, up to what it has pushed to that network since its last cut.
That makes only the first cut, within 0.4 s and not after 0.8. The block takes 2.47 times its bytes.

**Wrong guesses.** That receivers noticed the flood late. And that the pusher could bound the claim by the push: most had ended before the word came.
Letting pushes make every cut gave 2.2, but eight clients on thin lines of their own then took 6.9 s for a block, against 2.3.

**Test.** The one above.

**Since deleted.** With [one controller at each client](../line.md) the test passes without it, and it [slowed shaped clients](deadline-22-shaped-clients-slow-their-server.md).
