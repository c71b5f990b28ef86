// ThreadSanitizer cannot see the atomic reference counts and the guards of static variables inside
// Debian's build of RocksDB, and so takes each merge for a race. Building RocksDB with it would
// take longer than all other checks together.
//
// The only code of ours that RocksDB calls is DiskFileSystem. disk_test.cpp calls that from several
// threads without RocksDB, so a race in it is still found.
extern "C" const char* __tsan_default_suppressions() { return "race:librocksdb.so"; }
