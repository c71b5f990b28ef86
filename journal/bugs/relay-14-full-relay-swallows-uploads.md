# relay-14: a relay whose disk had long been full swallowed each new block

Rank 2. **Found by** a model tester.

**How it showed.** After an hour with a full disk, a relay took each submitted block three or four times and forwarded none.
It held the submitter's lease meanwhile, so 1.5 MB on 10 Mbit/s was saved after 5.4 to 6.8 s instead of 1.5 s. A pool that
reached only this relay got nothing out.

**Cause.** The quarantine was full of blocks that the disk refused, and among such the newest gives way. So each new block was
dropped as it was added, before it was forwarded, and the next offer began it again.

**Fix.** The block of the best header is never pushed out, nor is a rival with as much work as it is added. That is two places at
most, and each takes real work. Older blocks give way, and are fetched from the peers once the disk takes them.

**Cost.** None measured. A block with less work than the best header is still dropped by a full quarantine.

**Test.** `Cases.full_relay_swallows_uploads`. Before the fix the 46th block never reached a peer.
