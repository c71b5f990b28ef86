# bridge-600: a long poll stayed at a lagging spare after the better node had recovered

- **Found by:** a model tester.
- **How it showed:** The first node restarted as Bitcoin Core does, and for 3 s named its tip but made no template. The long poll still waited at a spare 20 blocks behind, 25 s later.
- **Cause:** One failure kept a node out of a call until the best tip changed, and a long poll is one call.
- **Fix:** A long poll at a node that is outdone asks the best one again after each second.
- **Wrong guess:** To hang up on the spare for that. A model tester showed that a node which keeps a thread for each abandoned poll soon answers nothing (`Cases.long_polls_pile_up_at_spare`).
- **Cost:** A failing node is asked once a second for each long poll.
- **Test:** `Cases.long_poll_stays_after_node_recovers`, which failed in four runs of four before.
- **Missed at first,** as a model tester showed: a poll whose id is from before the bridge's restart (`Cases.long_poll_stays_after_bridge_restart`).
