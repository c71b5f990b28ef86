# neighbour-41: a pool that heard nothing held up its own block, and flooded its carriers

**Found by** a model tester, in a full-size hijack in virtual time.

**How it showed.** A block took up to 0.85 s to the first relay, where light needs 0.03. A carrier was sent up to 48 copies in a minute.

**Cause.** Such a pool cannot know that its last block has arrived, so the new one waited half a second as that block's child, and then took turns with its copies.
Nothing woke the client when a push had left. And nothing ended the pushes when the block came back to a hidden address.

**Fix.** [The way up](../way-up.md).

**Tests.** `Heads.*`, `Carrying.NorDoesItSendMoreThanThatRoomAndItsRationInAMinute` and `Hidden.ItsBlindPushesEndOnceTheBlockHasComeThere`.
