# operator-236: a scrape between blocks misses that a port is crowded

- **Found by:** A model tester. The fix of deadline-201 brought it.
- **How it showed:** A port that every block strains showed `crowded` for 8 s of 20.
- **Cause:** One flag serves forecasts, announcements and the operator, and it now lasts 5 s where it lasted 60.
- **Fix:** The status and the gauges of a relay and of a front show the flag for a minute after it was last set. Forecasts and announcements still use the short one.
- **Test:** `Cases.crowded_gauge_misses_scrapes`.
