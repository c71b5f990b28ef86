# store-640: a full disk that holds only one log is not pruned

- **State:** Open.
- **Found by:** a model tester.
- **How it showed:** With 400 blocks, a pruning relay whose disk filled at 162 MB stayed stuck. At 360 MB it recovered.
- **Cause:** Pruning frees whole logs of 256 MiB.
- **Test:** None yet, and no fix has been tried.
