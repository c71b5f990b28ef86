# client-103: the ordered stream began at the wrong height, or connected blocks with no file

**Found by** two model testers.

**How it showed.** With `--ordered --blocks` added to an old state, all blocks since its first start were connected, and none was fetched. A first start whose history reached below a snapshot began at a later tip, with no `gap`.

**Cause.** The stream began at the first block that it heard was settled. That is the root in the one case and the tip in the other. And it took a delivered block's file to be there still.

**Fix.** It begins at the client's own start, or in an old state at the tip less `--history`, and asks for those blocks. A block whose file is missing is fetched again before it is connected.

**Tests.** `Cases.ordered_connects_without_files`, `Ordered.ItBeginsThereTooIfMuchSettlesAtOnce`, `Ordered.InAStateThatHadNoStream*` and `Ordered.AMissingFile*`.
