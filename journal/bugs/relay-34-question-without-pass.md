# relay-34: a peer's question without a pass could be replayed at any age

**Found by** a model's review of the design.

**Cause.** Release 0.1.0 sent no pass on the mesh, so a pass of 0 skipped the check of a question's age. Every relay also sends 0
from its start until it has taken a peer's stamp. A copy of such a question drew a long answer whenever its seal was forgotten.

**Fix.** A pass of 0 is refused while the peer is heard and its latest heartbeat had a pass. A peer that restarts shows that by its
first heartbeat. Nothing changes in what is sent, so an upgrade needs no order.

**Test.** `Replays.OfARelaysQuestionWithNoPassDrawNothingOnceItHasOne`, which failed before.
