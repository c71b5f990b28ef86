# neighbour-11: withheld losers took a server's places by turns, and a new tip waited

Rank 3. **Found by** a model tester.

**How it showed.** With external validators, a cut-off pool had submitted eight rivals of the tip. Its later tips took up to 11, 19 and 29 s in three runs.

**Cause.** A network has three places at a server, and one that had stood for 0.7 s went to whichever offer came next. A withheld block gets neither
receipt nor rejection, so the losers evicted each other for a minute.

**Fix.** A block that would be the tip at once takes the place of one that would not, if that is its own network's or has been handed on, and
yields to such a one only after 3 s.

**Test.** `Cases.withheld_losers_hold_servers_places`. Without the fix it failed in three runs of three for its finder, and a later one passed with tips of up to 3.4 s. With it they took 0.1 s.
