# client-112: a full disk left half a line of output

**Found by** a model tester.

**How it showed.** The next run appended its first line to that half, so a `connect` could not be read.

**Cause.** A write that failed part of the way was left as it was.

**Fix.** The part is cut off the file.

**Tests.** `Cases.full_disk_tears_ordered_line`.
