# client-1904: a notice that had waited made its block look new

- **Found by:** `SmallCrowd.MoreThanThePortsCarryShowsInEveryFigure`, with [the patch of step 3](../line-step-3.patch). A wrong answer.
- **How it showed:** A client was `fresh` for 6.4 s after a relay had announced a block that it lacked, where P8 allows 6.
- **Cause:** The relay's notice waited 3.5 s at a port that had been cut, with the announcement of when it was queued. A client takes a notice for just signed, so the tip's age was that much too low.
- **Fix:** A notice that has waited for over a refresh carries the relay's latest announcement, if that is of the same tip.
- **Not covered:** A notice that leaves after the tip has moved on, or that is held up on its path. A client could date those by the signed time of the relay's last answer.
- **Test:** `LateNotices.TellTheirTipsPresentAge`, which fails without it. The crowd was not run again with both the patch and the fix.
