# bridge-134: a syncing spare answered for a node that was only busy

**Fixed.** **Found by** a model tester. The fix of bridge-124 brought the error, which was never released. The old work is older.

**How it showed.** The first node was silent for 3.5 s. The pool got the spare's error, or work 25 blocks lower.

**Cause.** After 2 s of silence a node ranked below every other, whatever their tips.

**Fix.** A silent node keeps its last tip, and loses only ties, until its question times out after 10 s.

**Cost.** If the best node hangs and all others are behind it, calls wait that long.

**Test.** `Cases.syncing_spare_answers_for_busy_node`.
