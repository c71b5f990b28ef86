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
- **Missed a third time:** Until a block came, that client could not know, so `drain` returned and the relay was stopped (`--stopped`). And two lost polls marked the next, so lossy clients made `drain` exit with 1 (`Cases.lossy_clients_hold_drain`). With two drains at once, the last relay of a node that was catching up said "Drained" in two runs of nine.
- **The cause of all three:** Both sides guessed. The client did not know that the relay drained, and the relay took silence for a yes.
- **Last fix:** The relay says that it drains. The client then asks each relay for a full datagram, and says in each poll whether it needs the draining one. The relay waits for whoever has not said no for 2 s, and names them by reason. It refuses to drain while a peer does (`Cases.second_drain_is_refused`). A client never counts a draining relay as a successor, so two drains are safe even where the mesh is split.
- **Wrong guesses:** That a client which had asked to stay had gone once it was silent for 5.5 s. A model tester paused the fast path, and got "Drained". It is now waited for 30 s, and no time counts while the fast path is stalled. And that a drain should wait 5.5 s after the last client had said no: lossy clients then held it past 16 s in one run of ten.
- **Rejected:** To say "Drained" only after a new block. That takes ten minutes on Bitcoin, and a small block proves nothing. It is still the rule for clients of 0.5.0, which can say no more.
- **Cost:** A site's drain takes 9.5 s at least, where it took 7.5. Each client draws one full datagram from each relay.
- **Limit:** A path that passes that datagram and no block is found only when a block comes. A single front's drain tries no path, since its clients keep their other relays.
