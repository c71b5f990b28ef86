# operator-11: a move closed former addresses without a word

**Found by** a model tester. Rank 2.

**How it showed.** A relay with eight addresses moved to another port. Clients with the old roster lost it at once.

**Cause.** Former addresses were kept only while old and new together were at most eight.

**Fix.** There is room for eight of each.

**Test.** `Cases.move_drops_former_addresses`.
