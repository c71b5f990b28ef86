# client-1904: a notice that had waited made its block look new

- **Found by:** `SmallCrowd.MoreThanThePortsCarryShowsInEveryFigure`, with [the patch of step 3](../line-step-3.patch). A wrong answer.
- **How it showed:** A client was `fresh` for 6.4 s after a relay had announced a block that it lacked, where P8 allows 6.
- **Cause:** The relay's notice waited 3.5 s at a port that had been cut, with the announcement of when it was queued. A client takes a notice for just signed, so the tip's age was that much too low.
- **Fix:** A notice that has waited for over a refresh carries the relay's latest announcement, if that is of the same tip.
- **Second fix:** That left a notice that is held up on its path, or leaves after the tip has moved on. With 3 s of delay a client was still `fresh` after 6.1 s, in each of six phases.
  It now dates each announcement by its signed time, against the quickest of that relay's last 16. A clock that is set back makes those look older, which errs towards `stale`.
  `SeldomPolled.NorWhenItsNoticeIsHeldUp` failed before. The relay's fix stays, for released clients.
- **Wrong guess:** That a delay of 1.5 s, with the polls answered, would show it. Other rules cover that.
- **Test:** `LateNotices.TellTheirTipsPresentAge`, which fails without it. The crowd was not run again with both the patch and the fix.
