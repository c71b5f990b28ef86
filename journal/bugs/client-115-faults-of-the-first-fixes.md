# client-115: what the fixes of the ordered stream and of bridge-43 broke

**Found by** a model tester.

**How it showed.** A bridge with a stalled disk was `fresh` while its hooks had an old tip. `--after` with an unknown block was refused by a stored chain that had lost, was `fresh` above a shorter winner, and replaced the stored stream before it was checked. A user who moved each file at its `block` line had it fetched without end.

**Cause.** The status counted a tip when the nodes had it. The stream took any settled chain for the best, and saved its start at once. It wanted all files to exist at one instant.

**Fix.** The status counts a bridge's tip once it is stored. An unknown block is refused only by a `fresh` client; until it is found, nothing is saved and the user is not `fresh`. A file that this run wrote counts.

**Cost.** A bridge whose disk stalls for 3.5 s gives no instant templates meanwhile.

**Tests.** `Cases.bridge_fresh_on_old_tip`, `Ordered.ABlockThatTheStateDoesNotKnow*`, `Ordered.AStartWithAnUnknownBlock*` and `Ordered.AFileThatWasMoved*`.
