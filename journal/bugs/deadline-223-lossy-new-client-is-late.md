# deadline-223: at 45% loss a new client's first tip can be late

- **Found by:** A model tester. It is partly open.
- **How it showed:** 4 of 72 starts took 5.7 to 8.3 s. At 40% none of 48 did.
- **Cause:** A lost join was repeated after 0.6 s on average, and after six lost polls a relay that had just admitted the client was polled once a second. Seven in ten of both get no answer.
- **Fix:** While no relay serves the client, its first twelve repeats of a join are about as quick as its hellos, and a relay that has shown a sign of life gets up to 24 polls, four a second. [deadline-202](deadline-202-poorest-paths.md) mends the download. In the simulator none of 240 starts was late, against 4 of 300.
- **Open:** On real processes with two relays, 16 of 1,464 starts were still late, by up to 5.1 s. The simulator shows the same with two relays: 13 of 1,000. The time goes on the first question about headers. No data has yet shown the line to be lossy, so that is repeated only every 0.7 s, and not at all once seven polls in a row are lost.
- **Tried,** on a link that is not measured yet: with repeats every 0.25 s, 5 of 1,000 starts were late; with each repeat sent twice, 6; with both, 3. None closes it, and each lets a crowd of newcomers ask more, so none was kept.
- **Test:** `LossyStart.*`, of which two failed before. `Cases.lossy_new_client_is_late` is expected to fail.
- **Since:** `LossyStart.TwoDozenClients*` met it after a change of timing: ten questions in a row were lost, in 3.6 s. A near holder is now asked for its first page every 0.2 s, sixteen times.
