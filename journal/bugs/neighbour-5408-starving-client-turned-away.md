# neighbour-5408: a volunteer turned away a client whose relays brought no blocks

- **Found by:** a model tester.
- **How it showed:** The relays' large datagrams were dropped. After 16 of a volunteer's 100 MB its client got nothing more. Beside a pruned relay the same refusal gave a false `gap`.
- **Cause:** Half of the budget is kept for those who ask for attestations. A client whose polls are answered asks for none.
- **Fix:** A client that is told `busy`, while a block that it lacks has made no headway for 0.7 s and stands in no queue, asks that neighbour for one. That also renews a mark that has faded.
  The gap is mended by [client-5400](client-5400-gone-during-an-outage.md).
- **Cost:** Such a client waits for that once in 69 s.
- **Test:** `Cases.volunteer_refuses_client_whose_relays_bring_no_blocks`.
