# bridge-1103: a long poll stayed on the old tip beside a frozen spare

- **Found by:** a model tester, with two bcoins.
- **How it showed:** The spare was frozen and the first node restarted. 30 s after a new block, the poll had not ended.
- **Cause:** The fix of [bridge-600](bridge-600-long-poll-stays-at-spare.md) sent the poll to the best node again from inside the loop that watches for news. A restarted bcoin wakes no poll, and nothing watched meanwhile. Each earlier fix had added such a wait to the one routine that served all calls.
- **Fix:** That routine knows no long polls now. A poll is two things side by side: the call itself, open at the node that made its id, and a watch that asks for a plain template when there may be other work. Each change of the best work cancels whatever the watch waits for. A poll that a node fails is never sent again.
- **Wrong guess:** That a poll with an unknown id can wait at the best node. `Cases.long_poll_stays_after_bridge_restart` showed that it must first find whose id it is, by a plain template. If that has another id, it is the answer.
- **Test:** `Cases.long_poll_stays_at_frozen_spare`, which failed before.
