# A relay whose floor is restored with its data

`floor_dir` is the key's folder by default, and so usually on the data's disk. Can one restore make a relay announce less?

**The run,** on real processes of 0.6.0, twice for each row. Of three relays, one stops at height 2. The first is copied there, and goes on to announce 5 with the second. It is then stopped and restored, and starts beside the third. No client runs.

| Restored | The second relay | The first |
|---|---|---|
| The data directory | Down | Stays silent |
| That and `floor_dir` | Up | Announces 5 |
| That and `floor_dir` | Down | **Announces 2** |

So it can, if every witness is out of reach as well, which is the exception that P4 states.

**No default ends that.** After a restore of the disk's image, the relay finds the same bytes and hears the same answers as one that was only stopped at height 2 ([store-8](bugs/store-8-lost-disk-announces-less.md)). To be silent in the one case it must be so in the other, and then one dead relay would silence every peer that restarts.

**Left to try.** A restore of files, unlike one of an image, gives the floor new inodes. A floor that named its own could be distrusted then, at the cost of a new format.
