# A stranded client lost its only source of pages

A model tester's cut-off pool stopped getting pages after a few blocks that no forecast had held. There were two causes.

- A parent whose pages did not help with a block was left, for twice as long each time and up to a minute, even if there was no other.
  Now it is left only for another, a small block says nothing, a gain clears its record, and no rest is over 8 s.
- A server that had paused its own forecast refused a follower, which left at once, so the server never had a reason to resume. Now to be asked is that reason.

`PassedPages.GoOnAtTheOnlyServerAfterBlocksThatNoForecastHad` and `PassedPages.ComeFromAServerThatHadPausedItsForecast` show them.
