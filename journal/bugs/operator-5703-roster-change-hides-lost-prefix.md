# operator-5703: a new address in the roster made every address `unknown`

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Relay 2 got a spare address in an unsigned roster. `paths` then said "0 of 0" of every address, and did not name a hijack of relay 0.
- **Cause:** A client's marks go by the order of its roster's addresses, and counted only under the digest of the relay's own.
- **Fix:** A relay keeps its last 16 lists of addresses, and takes the marks of those that are still listed.
- **Left:** The lists are in memory. A relay that has restarted since the change still says `unknown`, until the clients have the roster, and the text names that reason.
- **Test:** `Cases.roster_change_hides_lost_prefix`, `RelayPaths.ClientsWithAnEarlierRosterHaveASayOnWhatIsStillListed`.
