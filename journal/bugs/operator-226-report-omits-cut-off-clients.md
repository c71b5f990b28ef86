# operator-226: `report` said 100% where 25% was true

- **Found by:** A model tester.
- **How it showed:** Three of four nodes were cut off for three blocks. The report had none late during the cut, nor after it if they had been restarted meanwhile.
- **Cause:** Only a report could make a client late, and a report covers no block from before its process.
- **Fix:** A watched client that is silent counts as late for every block since. If its heir was cut off at its start, or it was in an incident, those blocks are counted for good.
- **Cost:** A client that crashes counts as late until it is forgotten or replaced, for 40 s at most.
- **Test:** `Blocks.CutOffClientsAreLateDuringTheCutAndAfterARestart`.
