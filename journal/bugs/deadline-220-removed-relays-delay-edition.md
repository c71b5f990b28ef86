# deadline-220: removed relays delayed an edition

- **Found by:** A model tester.
- **How it showed:** An edition that removed seven of twelve relays took 25 s to the last client, where 15 s are promised.
- **Cause:** A client asked one relay in each round, however many there were.
- **Fix:** It asks a third of them in each.
- **Cost:** With eight relays, three questions in a round ride on polls where one did.
- **Test:** `Cases.removed_relays_delay_edition`.
