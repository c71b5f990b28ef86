# deadline-16: a seed was another run with another compiler

**Found by** `Seeds.KeepEveryPromiseBesideRoguesThatAbuseAttestations`, whose seed 19 failed only when built with Clang. A fault of the simulator.

**Cause.** Seven expressions drew random numbers in several arguments of one call, or in both operands of an overloaded operator.
GCC evaluates those from the right, and Clang from the left.

**Fix.** Each draw is a statement of its own, in GCC's order. The events of 60 seeds in each of four families are the same under GCC as before.

**Test.** `Seeds.*` run with both compilers, and seed 19 is no longer excused.
