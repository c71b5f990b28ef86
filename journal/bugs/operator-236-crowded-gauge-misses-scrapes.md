# operator-236: a scrape between blocks misses that a port is crowded

- **Found by:** A model tester. The fix of deadline-201 brought it, and it is open.
- **How it showed:** A port that every block strains showed `crowded` for 8 s of 20.
- **Cause:** One flag serves forecasts, announcements and the operator, and it now lasts 5 s where it lasted 60.
- **Fix:** None has been tried. deadline-201 was the worse bug, so its fix stays.
- **Test:** `Cases.crowded_gauge_misses_scrapes`, which is expected to fail.
