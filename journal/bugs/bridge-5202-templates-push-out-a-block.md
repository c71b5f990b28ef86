# bridge-5202: a burst of templates closed a `submitblock`

- **Found by:** a model tester.
- **How it showed:** A block ended 48 long polls, and the bridge reset a `submitblock` that was arriving. With 127 polls and templates of 8.5 MB, 8 came whole.
- **Cause:** Requests and answers shared 64 MiB, beyond which the quietest connections were closed at once, whether they moved or not. An answer's progress was not seen at all, and each transfer had 30 s in all.
- **Fix:** Answers have a bound of their own, which holds a full template for each call that may wait. Bodies beyond their memory wait for a turn, and only one that has stood still for 2 s is closed. The 30 s count from the last headway. The API's bound holds 128 blocks of 4 MB.
- **Not chosen:** To close an answer that stands still for a few seconds. The kernel takes megabytes at once and then nothing, and a program may read its connections one after another.
- **Cost:** With 127 such templates the bridge's peak was 1.1 GB, and with 128 blocks of 3.9 MB submitted at once, 0.9 GB. All were answered, as were a reader and a writer that took 40 s for 8 MB. Behind eight unfinished uploads of the largest size, a block waits up to 2 s. With 63 of those the bridge's peak was 98 MB, where it had been 91.
- **Test:** `Cases.burst_of_templates_drops_submitblock`, also with `FULL=1`. Both failed before. `HttpConnection.UploadsThatOutgrowTheMemoryTakeTurns`.
