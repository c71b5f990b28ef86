# client-6: one lying relay has a valid block rejected

**Found by** two model testers.

**How it showed.** A relay that answered every offer with `rejected` ended the submission if it was the only one with a path at that
instant: in a hijack, or because it was nearest and `submit` had just started. The block reached no relay.

**Cause.** `Submission` needed `min(askable, 2)` rejections, and counted as askable only relays whose handshake had ended.

**Fix.** Askable are all relays of the roster, or those that the submission is confined to. Sealed and signed rejections count together.
Two near liars would have had the same effect, so unless all have rejected the block the others get 2 s to save it.

**Cost.** While a relay is out of reach, an invalid block is called rejected 2 s later. If only one relay of several answers, its
rejection is told at the timeout, as not saved. Behind neighbours, two signed rejections still end the carrying.

**Tests.** `tests/cases/one_relay_rejects_valid_block.py`, `two_near_relays_reject_valid_block.py`.
