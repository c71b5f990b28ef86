# operator-228: `roster diff` left out servers

- **Found by:** A model tester.
- **How it showed:** It said "Nothing changes." of an added `[[server]]`.
- **Cause:** It compared the rosters, and servers belong only to their files.
- **Fix:** It compares the files.
- **Test:** `RosterDiff.NamesServers`.
