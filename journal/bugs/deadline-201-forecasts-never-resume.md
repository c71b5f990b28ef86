# deadline-201: forecasts never resumed

**Found by** a model tester, in [the journal](../short-of-cores.md#what-still-feeds-itself). **Fixed.**

**How it showed.** After one long queue, a relay had no forecast for as long as blocks came under a minute apart.

**Cause.** A strain stopped pages for a minute. Without pages, the next block strained the port again.

**Wrong guess.** That it was enough to make pages again. The relay also said for that minute that it was crowded, so no node followed it.

**Fix.** For both, a strain counts for 5 s. A port whose queue is long more often than that still has no forecast.

**Cost.** Between blocks, far nodes poll such a relay at the usual rate again.

**Test.** `ForecastsOnASmallPort.ResumeBeforeTheBlockAfterAHerd`.
