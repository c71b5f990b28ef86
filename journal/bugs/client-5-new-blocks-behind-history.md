# client-5: `fresh` without new blocks, which waited behind the history

**Found by** model testers.

**How it showed.** A new client that missed three blocks had the tip and said `fresh` 10 s before it had the
other two. Behind a neighbour it never got them.

**Cause.** While any history was open, the client counted as complete up to its tip. And blocks were asked for
lowest first in one window, which old ones filled. A bridge's new blocks waited behind its node's old ones in
the same way.

**Fix.** Only the ancestors of the first tip count as history. The table has three lanes with windows of their
own: new blocks, older ones that were missed, and the backlog.

**Cost.** Up to three times 24 MB of downloads may be open. Behind neighbours, old blocks that they deny still
hold up later old blocks, and no new one.

**Tests.** `Cases.new_blocks_wait_behind_history`, `Cases.history_jams_cut_off_client`,
`CompleteWork.WaitsForEachBlockAboveTheFirstTipWhileTheHistoryIsOpen`.
