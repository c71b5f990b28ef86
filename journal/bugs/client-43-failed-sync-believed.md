# client-43: a client believed a failed sync, and later could not start

**Found by** a model tester, on ext4 over a full thin volume.

**How it showed.** `follow` ended at a failed sync, and ran well after a restart. After the next reboot it refused its state: `headers` was damaged.

**Cause.** As in [store-9](store-9-failed-sync-believed.md). The second run read the records from the page cache, and its sync passed with nothing to write.

**Fix.** Opening writes the last flush's records again. The file `floor` had the same fault, and is now written once in each run. A state directory is
synced when it is opened, since a name that the last run gave may not be durable.

**Test.** `Cases.client_believes_failed_sync`.
