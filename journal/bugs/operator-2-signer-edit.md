# operator-2: a change of signers in an older file brought revoked keys back

**Found by** a model tester.

**How it showed.** `roster add-signer` or `remove-signer` on a file of serial 1, and a reload, put serial
1 back in force although serial 2 had revoked a pool. The relay then ignored serial 2 from its peers.

**Cause.** `move_on` held every later edition against the file's *unsigned* signers and quorum. Adding
a fourth signer raised the quorum to three, which no edition had.

**Fix.** Editions that were taken before are judged by the signed signers alone. One from the network
is refused only if it needs the signature of a signer whom the file has removed; a higher quorum or a
further signer holds nothing up.

**The same elsewhere.** A file whose first edition still lacked a signature, and had been completed
from the network, counted as a new start after any unsigned edit, which dropped all its editions. It
now counts as that edition.

A model tester then showed that a relay with such a file and a lost disk stayed on serial 1, since serial 2 needed
the removed signer. It now takes an edition that half of its peers have (`Cases.signer_removal_then_lost_disk`).

**Cost.** None.

**Tests.** `Cases.signer_edit_undoes_revocation` (also `--remove`);
`RosterChoice.AnUnsignedChangeOfSignersTakesNobodyBackAndHoldsNoEditionUp`,
`RosterChoice.AnEditOfAFileThatWasCompletedElsewhereTakesNobodyBack`.
