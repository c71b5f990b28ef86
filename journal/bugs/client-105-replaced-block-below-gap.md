# client-105: a block that was replaced below a gap stayed connected

**Found by** a model that reviewed the code.

**How it showed.** By reading: where the client's headers did not reach the stream's top block, the stream went on above it as if it were on the best chain.

**Cause.** A block with no header to compare counted as not replaced.

**Fix.** The root's header names its parent, which settles one more height. If a fork lies below the client's headers, it reads older ones. If no relay has them, nothing can show whether the block stands, so the run ends with exit code 2.

**Cost.** Such a stream must be started anew by its operator. Gaps of pruned blocks, whose headers the relays keep, are told as before.

**Tests.** `Ordered.AGapThatHides*` and `Ordered.AForkBelowTheClientsHeaders*`. `Ordered.ABlockThatWasReplacedJustBelowAGapIsDisconnected` passes without the fix too: it guards the gaps that are told as before.
