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

  // A merge fails rather than leave the disk less than `spare_bytes`.
  DiskFileSystem(Disk& disk, std::string prefix, uint64_t spare_bytes = 0);

  // No exception may pass through RocksDB. A DiskError becomes an I/O error, and rethrow() passes
  // on any other. Either freezes the file system, since RocksDB would tidy up on a guess: after a
  // failed sync of its manifest it removes a table that the manifest may name. Only a table that
  // could not be written may be removed, which gives a full disk its room back.
  IOStatus read(const std::function<void(const Disk&)>& action);
  IOStatus change(const std::string& name, const std::function<void(Disk&)>& action);
  void rethrow() const;
  // Whether the last DiskError was DiskFull.
  bool found_no_room() const { return found_no_room_; }
  // Throws DiskFull if these bytes are a merge's, and would take of the spare room.
  void claim_room(const std::string& name, size_t bytes) const;
  void throw_if_a_read_failed() const;
  // While set, each read of a file is repeated, and fails unless both agree.
  void read_twice(bool on) { twice_ = on; }
  Bytes read_file(const std::string& name, uint64_t offset, size_t size) const;
  // The file of this name is also kept in memory as it is written, and RocksDB reads that copy, so
  // that no read of it can fail or be wrong. One thread at a time may use the file.
  static constexpr const char* kStagedFile = "incoming";
  void on_appended(const std::string& name, ByteView bytes);
  // Throws DiskError unless the disk has the same bytes.
  void verify_staged() const;
  void forget_staged() { staged_ = Bytes(); }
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
  IOStatus attempt(const std::function<void()>& action);

  Disk& disk_;
  std::string prefix_;
  uint64_t spare_bytes_;
  std::string staged_name_ = prefix_ + kStagedFile;
  Bytes staged_;
  std::atomic<bool> frozen_ = false;
  std::atomic<bool> found_no_room_ = false;
  std::atomic<bool> twice_ = false;
  mutable std::mutex mutex_;
  std::string failed_read_;
  std::exception_ptr escaped_;
};

}  // namespace tessera::store
