# The ordered stream's file

**Problem.** `follow --ordered` wrote its whole file for each block: 4,096 links, 1,024 lines and a week of marks. A long run wrote 8 GB for 15,706 blocks.

| Option | Verdict |
|---|---|
| A second file of changes | A backup or a restore could take one without the other. |
| Records of any length, one for each commit | A damaged length looks like a torn end, and would silently take the stream back. |
| Records of one length, for a lone `connect` only, behind the rest in the same file | Chosen. Each has a sync of its own, so only the last can be torn. Anything else, and each 1,024th block, writes the file anew. |

The first two were not built.

**Gain.** All that the process writes for a block, on a chain of 5,000, over 50 blocks: 567 KB before, and 1.8 KB after (one run each). That run also went on from a file of 0.5.0, with no line lost or repeated.

Damage to the last record looked like a tear: see [client-5102](bugs/client-5102-damaged-record-reuses-seq.md).
