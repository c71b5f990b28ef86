# deadline-2801: older headers took seconds from a thin line's first tip

- **Found by:** A model tester, who ran the 3 Mbit/s line of `Cases.shaper_other_rates_starves_tips` many times over.
- **How it showed:** A new client's first tip took over 5 s in some starts, and more often on a busy machine. Later tips were in time.
- **Cause:** A client that wants history read the headers below its checkpoint while it fetched that tip. They waited in the queue that the block had filled, so their requests were repeated. Ten replies were needed, and twenty to thirty asked for, at 75 ms each.
- **Fix:** Such a read does not begin while a new tip is being fetched, which is for 5 s at most. In real time, 48 starts took 2.2 to 3.8 s, with a median of 2.7. Before, 48 took 3.1 to 4.7, with 3.8.
- **Wrong guess:** That a recent change had brought it. 63fea618 was late in 7 of 108 starts.
- **Tried:** Not letting a duplicate reply prompt the next request. That saved two requests of twenty.
- **Test:** `Anchors.OlderHeadersAreNotReadWhileATipIsOnItsWay`, which failed before.
