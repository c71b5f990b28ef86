# client-2701: a queue at a server is taken for lost large datagrams

- **Found by:** A run of [plain processes on separate machines](../many-hosts.md#plain-processes).
- **How it showed:** Of 80 short spells of `stale` behind busy servers, five gave the reason `small_datagrams_only`, though the lines passed all sizes. Three gave `claimed_by_one_relay` for a block that all relays held.
- **Cause,** by reading: `Diagnoser` says the first whenever a request has lately timed out and no data has come for a while, which a cut or a long queue also causes.
- **Fix:** It says so of an overdue block only while it hears a relay directly. So a client that hears only through servers says `block_overdue`, even if its path is narrow. The run on separate machines was not repeated.
- **Wrong guess:** A test of a cut 1.2 s into a stalled download passed before the fix, and was not kept.
- **Test:** `Reasons.AServerThatSendsNoDataIsNoNarrowPath`, which failed before.
- **The other reason,** `claimed_by_one_relay`: any answer of another relay counted against the block, if it was asked for after the block was heard of. Behind a server that is often the last for many seconds, and
  it may be of the moment before the mesh brought the block. Now it must be from 2 s after the block's birth, and still count as a word.
- **Its test:** `LoneAtFirst.*`, which failed before. It cuts the node off from the other relays, in place of a server that stops asking them.
