# hidden-175: hidden addresses fetched forecasts despite `--no-forecasts`

**Found by** two model testers, by reading.

**Cause.** Their options were made without it.

**Fix.** They get it.

**Test.** `Hidden.ItFetchesNoForecastsIfThePoolWantsNone`.
