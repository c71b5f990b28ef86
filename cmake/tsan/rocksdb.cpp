// ThreadSanitizer cannot see the atomic reference counts and the guards of static variables inside
// Debian's build of RocksDB, and so takes each merge for a race. Building RocksDB with it would
// take longer than all other checks together.
//
// This also hides races in the only code of ours that RocksDB calls: DiskFileSystem and its Disk.
// So disk_test.cpp calls those from several threads without RocksDB. That they outlive a running
// merge is left to AddressSanitizer.
extern "C" const char* __tsan_default_suppressions() { return "race:librocksdb.so"; }
