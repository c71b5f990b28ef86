// Shows RocksDB the files of a Disk whose names start with a prefix, as a directory of its own.
// So the tests that cut the power at each write, or fill the disk, run the database too.
#pragma once

#include <rocksdb/file_system.h>

#include <atomic>
#include <functional>
#include <mutex>

#include "store/disk.h"

namespace tessera::store {

class DiskFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using IOStatus = rocksdb::IOStatus;
  using IOOptions = rocksdb::IOOptions;
  using FileOptions = rocksdb::FileOptions;
  using Debug = rocksdb::IODebugContext;
  using Path = std::string;

  DiskFileSystem(Disk& disk, std::string prefix);

  // No exception may pass through RocksDB. A DiskError becomes an I/O error. Any other freezes the
  // file system, and rethrow() passes it on.
  IOStatus read(const std::function<void(const Disk&)>& action);
  IOStatus change(const std::function<void(Disk&)>& action);
  void rethrow() const;
  // From now on every change fails, as if the process had been killed.
  void freeze() { frozen_ = true; }

  const char* Name() const override { return "Disk"; }
  IOStatus NewSequentialFile(const Path& path, const FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             Debug* debug) override;
  IOStatus NewRandomAccessFile(const Path& path, const FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               Debug* debug) override;
  IOStatus NewWritableFile(const Path& path, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, Debug* debug) override;
  IOStatus ReopenWritableFile(const Path& path, const FileOptions& options,
                              std::unique_ptr<rocksdb::FSWritableFile>* file,
                              Debug* debug) override;
  IOStatus NewDirectory(const Path& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* directory, Debug* debug) override;
  IOStatus FileExists(const Path& path, const IOOptions& options, Debug* debug) override;
  IOStatus GetChildren(const Path& path, const IOOptions& options, std::vector<std::string>* names,
                       Debug* debug) override;
  IOStatus GetFileSize(const Path& path, const IOOptions& options, uint64_t* size,
                       Debug* debug) override;
  IOStatus DeleteFile(const Path& path, const IOOptions& options, Debug* debug) override;
  IOStatus RenameFile(const Path& from, const Path& to, const IOOptions& options,
                      Debug* debug) override;
  // RocksDB links a file only to move it.
  IOStatus LinkFile(const Path& from, const Path& to, const IOOptions& options,
                    Debug* debug) override {
    return RenameFile(from, to, options, debug);
  }

  // The Disk exists and is locked already.
  IOStatus CreateDirIfMissing(const Path& /*path*/, const IOOptions& /*options*/,
                              Debug* /*debug*/) override {
    return IOStatus::OK();
  }
  IOStatus LockFile(const Path& /*path*/, const IOOptions& /*options*/, rocksdb::FileLock** lock,
                    Debug* /*debug*/) override {
    *lock = nullptr;
    return IOStatus::OK();
  }

 private:
  std::string name_of(const Path& path) const;

  Disk& disk_;
  std::string prefix_;
  std::atomic<bool> frozen_ = false;
  mutable std::mutex mutex_;
  std::exception_ptr escaped_;
};

}  // namespace tessera::store
