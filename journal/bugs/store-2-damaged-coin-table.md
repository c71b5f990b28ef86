# store-2: a damaged new coin table hid spends, and a read error aborted the relay

**Found by** a model tester.

**How it showed.** With one bit flipped in `coindb-incoming`, the relay served a double spend. With one
EIO there, RocksDB's assertion ended the slow path.

**Cause.** RocksDB 7.8 takes an ingested table's bounds from an iterator whose status it ignores.
Reading twice did not help against bytes that were wrong in the file.

**Fix.** The table is kept in memory as it is written, and RocksDB reads that copy while it ingests.
The file is compared with the copy first, and a difference costs a retry. Later damage fails a lookup's
checksum. `fork-*` takes the same way.

**Cost.** A table's size in memory while it is written, about 75 MB during an import, and one more read of it.

**Tests.** `Cases.damaged_new_table_hides_spends`, `Cases.one_read_error_aborts_slow_path`.
