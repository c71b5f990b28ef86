# deadline-32: two more ways in which an old block passed for new

Rank 3. **Found by** a model tester, reading the fixes of [deadline-13](deadline-13-fresh-under-gross-overload.md) and [deadline-15](deadline-15-liars-beside-crowded-relays.md).

**How it showed.** A node still said `fresh` 6 s after a relay had announced a block that it lacked.

**Causes.**

1. A relay's answers were lost, and the others told of its block late. Its own next word was of a second block. That counted as word of the first, so its silence was forgotten.
2. A node with a backlog asks a crowded relay every 5 s. If it caught up just before asking, it heard of that relay's block after 5 s, and then gave the other relays 1.5 s more to agree.

**Fixes.**

1. Only word of that very block ends the doubt. A later tip keeps the date of the silence before it.
2. An answer that comes too late for that wait dates its block from the answer before, as after lost polls.

**Cost.** By the second, a node that is over 0.3 s from a crowded relay says `stale` sooner while it lacks a block.

**Wrong guess.** That only answers to polls needed the date. The second block's notice comes first, and the next answer then cleared the mark of lost polls.

**Tests.** `SeldomPolled.NorWhenItsFirstWordIsOfALaterBlock` failed in five phases of six, and `CrowdedRelayAndBacklog.ItsBlockIsNotTakenForNew` in six rounds of eight.
With polls every 4 s the node could fetch the second block in time, so that story now withholds it, over 15 rounds. Those polls also remove the second cause, so it passes without the second fix.
With polls every 5 s it still fails without that fix, and passes with it. `Staleness.ASlowMeshMakesNoBlockLookNew` fails without it in any case.
