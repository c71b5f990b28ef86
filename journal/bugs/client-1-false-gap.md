# client-1: a block that a live relay held was given up for good

**Found by** model testers.

**How it showed.** With one pruned relay and one full one, `follow` told a `gap` after 12 s without its line,
and a bridge answered `notfound` long after the full relay was back. A relay that described blocks and sent
none kept a client `stale` without end. A gap stayed when a relay regained its blocks.

**Cause.** `BlockTable` timed every relay from the first question to any holder, by the wall, so the client's
own outage counted. A silent relay stayed silent until it answered a question that it was never asked. A
description never lapsed. Nothing remembered a gap. `OlderHeaders` timed relays in the same way.

**Fix.** Each relay is timed for each block, on a clock that runs only while some relay answers. One that is
back in reach must be asked again. A description lapses after 10 s without data, or 60 s of promises, and a
relay that has sent nothing at all meanwhile is not believed about old blocks for 10 s. Gaps stay in the
record of what is owed, and are sought again for a week, whenever a relay says that its blocks reach down to
them: at a start, every 20 blocks, and when it comes back. `OlderHeaders` counts reviews in which a relay was
in reach.

**A wrong guess.** Timing each download alone gave false gaps behind a shaper, where one starves while its relay
supplies others. A description now lapses only while its relay supplies nothing.

**Cost.** A client with a gap asks each relay one question every 20 blocks. A relay that is out of reach for
over 10 s still causes a `gap` line, and its blocks then come after it. Not mended: a lying relay that
trickles bytes of an old block that no other relay has keeps the client waiting. That has since been
mended: `Cases.liar_blocks_catch_up --trickle` shows the gap told within 45 s. [A reprieve](../slow-is-not-gone.md) ends the `gap` after 10 s.

**Tests.** `Cases.one_pruned_relay_gives_false_gap` with its variants, `Cases.notfound_after_relay_returns`,
`Cases.liar_blocks_catch_up`, `Anchors.AGapIsFilledWhenARelayHasItsBlocksAfterARestartToo`,
`Anchors.ItsOwnOutageMakesNoGapOfHeadersThatARelayHas`, `BlockTable.DecidesAsItsModelDoes`.
