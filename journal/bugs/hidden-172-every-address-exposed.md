# hidden-172: one block exposed every hidden address

**Found by** two model testers.

**How it showed.** A block that the relays had and could not save yet left from all three hidden
addresses, 3 s apart. Its parent was missing, it was early, or the validators were slow.

**Cause.** Only the public client was asked which relays needed no more of the block. Through
neighbours no such word came at all.

**Fix.** Every address that holds the block is asked. A relay that has had a block for 2 s signs
that for a node, and servers pass it down. Once two relays have said so by way of neighbours or to
an exposed address, another is used only for a further relay that it knows of. Nor is one then used
for a block that no neighbour would take.

**Cost.** The word is a `Withholding` of size 0, which older servers pass down and older clients
ignore. Two lying relays can keep a block from an address that has only neighbours, as two
withholders could already.

**Tests.** `HiddenUnsavable.*`.
