# neighbour-47: behind a server of 6f7cb8e, a new client missed the rivals that no announcement names

**Found by** `Cases.chain_misses_rivals`, run with a server of 6f7cb8e and all else new. The client got 8 of 12 rivals, and said `fresh`.

**Cause.** An announcement names eight side blocks. Any other is wanted once a relay's word on it has come, and such a server has no words.
The receipts that once served as proof were deleted with [signed words](../signed-words.md).

**Fix.** Where no word has come by the next round, the client asks for the blocks' signed sizes, which every release passes up.

**Test.** `Words.WithoutThemRivalsThatNoAnnouncementNamesStillCome` failed before. The mixed run now gets all 12.
