# operator-9: a signed move that was given to the moving relay never left it

**Found by** a model tester. Rank 2.

**How it showed.** The relay that moved was restarted with the new edition, or reloaded after its old
address had gone. The serials stayed at 1, 1 and 2, and the relay was silent for good.

**Cause.** Editions are only pulled, and the peers asked at the address in their own, older roster.

**Fix.** A relay's own question names the serial after its last, so it shows a peer that it is ahead. The
peer then asks once where that question came from. A copy sent from a false address draws one datagram of
its own size, at most once a second, and only while the peer lacks the edition.

**The same elsewhere.** A relay that was down while its only peer finished a key change sealed to a key
that had been deleted. It now answers with both keys of the pair that it hears.

A model tester then moved every relay by one edition: the first asked only at its peers' new addresses. A peer
that is not heard is now asked at its earlier ones too (`Cases.all_relays_move_by_restart`).

**Rejected.** Pushing editions to peers that are not heard: the sender does not know their serial, and
the list of pools is large.

**Test.** `Cases.moved_relay_hands_edition_on` (also `--renumbered`).
