# relay-37: a relay that caught up part of the way said that it was ready

**Found by** a model tester. The second fix of [relay-17](relay-17-most-relays-lag-together.md) missed it.

**How it showed.** Two of three clocks were three hours slow, and the third relay was ten blocks ahead. One of the slow relays
restarted, and got 40 older blocks that it had missed. It was then ready, ten blocks behind, until the peer's next block.

**Cause.** A lone peer whose tip cannot be judged is believed for one block's work above the relay's own, for each tip that it
shows. Any work that the relay gained used that up, even old blocks of the peer's own chain.

**Fix.** Only a block that was made since the peer showed its tip counts against the peer. One that is over an hour ahead of the
relay's clock does not, since that is how a slow clock takes each block. The next honest block still ends a liar's turn.

**Wrong guess.** That it was enough to raise the credit. The relay owed only the credit's work, so each old block paid that debt and
began 2 s of grace. It now owes what the peer claims, for as long as any credit is left.

**Tests.** `Cases.catching_up_ends_doubt`, `Lagging.WhileItCatchesUpOnBlocksOlderThanOnePeersUnlinkedTip` and
`Lagging.WhileItTakesOnePeersEarlyBlocksLate`, which failed before.
