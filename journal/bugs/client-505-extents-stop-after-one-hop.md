# client-505: a relay that was two mesh links away never signed its extent

- **Found by:** A model tester.
- **How it showed:** With one mesh link cut, a lost tip still kept a client `stale`.
- **Cause:** A relay asked only its direct peers.
- **Fix:** Each passes the question on to the peers that have not had it.
- **Test:** `GapsBehindAServer.AreToldThoughTheMeshIsALine`.
