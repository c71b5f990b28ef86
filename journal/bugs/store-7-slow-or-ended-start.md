# store-7: a start was slow after large blocks, or ended at one passing error

**Found by** a model tester.

**How it showed.** A clean restart took 12 to 21 s after 1,900 large blocks with few coins. One EIO
from `access` or `flock` ended the relay with exit code 2.

**Cause.** A block's weight towards the next database write counted only its coins, and an opening reads
all blocks since that write. Every error on opening the directory was taken for a wrong setting.

**Fix.** A block weighs at least a quarter of its size, so a batch has at most 128 MB of blocks. An error
that may pass ends only the slow path, which its supervisor starts again.

**Cost.** More frequent, smaller database writes for such blocks.

**Tests.** `Cases.slow_start_after_large_blocks`, `Cases.passing_error_ends_start`.
