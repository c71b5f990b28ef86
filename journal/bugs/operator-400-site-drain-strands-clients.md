# operator-400: draining a whole site stranded clients that had no other relay

- **Found by:** a model tester.
- **How it showed:** A node was cut off from every relay but one. `drain` on that one said "Drained", and the node turned `stale` and missed the next block. The manual had a caveat for it.
- **Cause:** A draining site answered no poll. It could not tell who had another relay, since clients poll all of them.
- **Fix:** A client that no other relay serves says so when it repeats a poll, by clearing a bit that every edition has. A draining site answers those polls, and is not drained while they come.
- **Missed at first,** as a model tester showed: polls by a carrier did not say so, and a relay that was behind or draining too counted as serving. Another relay now counts only while its last poll has brought a proof.
- **Wrong guess:** That it should count only if its proof is the later one. The answer to each marked poll then caused the next mark, so the nearest relay never drained (`Cases.drain_of_nearest_relay_never_ends`).
- **Cost:** A relay of an earlier release answers such a poll with its whole announcement. A client of an earlier release is still sent away.
- **Test:** `Cases.site_drain_strands_clients`, which failed in two runs of two before, `Cases.drain_strands_one_way_pool` and `Cases.drain_leaves_client_to_stuck_relay`.
- **Left as it was:** A client whose roster lists one relay is still sent away. `Cases.site_changes_while_it_runs` requires that, and no wait would help it.
- **Missed again:** A path that passes polls but no block counted as serving. A client that has lacked a block for a second now says so, and is served (`Cases.drain_leaves_client_without_bodies`, which failed before).
  At first it used the same mark, so clients with bad lines of their own made `drain` exit with 1, as a model tester showed. It has a mark of its own, for which no drain waits (`Cases.stuck_client_holds_drain`, which failed before).
- **Open:** Until a block comes, that client cannot know, so `drain` returns and the relay may be stopped (`--stopped`). It would take a probe of the other path.
  And two lost polls mark the next, so 100 nodes that lose 20% and have two relays make `drain` exit with 1 (`Cases.lossy_clients_hold_drain`).
  To mark only a doubt that has lasted would strand clients when two relays are drained at once. The second mark does not help, since each would answer it, and so seem to serve.
- **Also open:** with two drains at once, the last relay of a node that was catching up said "Drained" in two runs of nine. A model tester showed that. It is not traced, and no test has it.
