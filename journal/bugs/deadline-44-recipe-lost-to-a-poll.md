# deadline-44: a recipe was thrown away if a poll had come first

**Found by** a model tester, in traces of `world-steady` in virtual time. Fixed.

**What showed.** A far node had a block's whole recipe after 174 ms, and the block after 772.

**Cause.** One node in eight polls while its relay is still pushing to others. If the poll showed the block's child, the recipe was not of the tip, and was ignored.
If it showed a rival, the node asked for its description, and a rival's recipe counted only as the first answer to that question.

**Fix.** A recipe is its relay's word for the block, as a manifest is, whatever has come before. A node that has polled a rival also waits for the push.

**Tests.** `ForecastsBehindAPoll.*`, which failed before.
