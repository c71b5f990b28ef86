#include "store/disk_file_system.h"

#include <algorithm>

namespace tessera::store {
namespace {

using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;
using Debug = rocksdb::IODebugContext;

class RandomFile final : public rocksdb::FSRandomAccessFile {
 public:
  RandomFile(DiskFileSystem& files, std::string name) : files_(files), name_(std::move(name)) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& /*options*/, Slice* result,
                char* scratch, Debug* /*debug*/) const override {
    return files_.read([&](const Disk&) {
      const Bytes bytes = files_.read_file(name_, offset, size);
      copy_bytes(bytes, {reinterpret_cast<uint8_t*>(scratch), size});
      *result = Slice(scratch, bytes.size());
    });
  }
  // With any other, reading ahead in a table that has been cut fails an assertion.
  size_t GetRequiredBufferAlignment() const override { return 1; }

 private:
  DiskFileSystem& files_;
  std::string name_;
};

class SequentialFile final : public rocksdb::FSSequentialFile {
 public:
  SequentialFile(DiskFileSystem& files, std::string name) : file_(files, std::move(name)) {}

  IOStatus Read(size_t size, const IOOptions& options, Slice* result, char* scratch,
                Debug* debug) override {
    IOStatus status = file_.Read(offset_, size, options, result, scratch, debug);
    if (status.ok()) offset_ += result->size();
    return status;
  }
  IOStatus Skip(uint64_t size) override {
    offset_ += size;
    return IOStatus::OK();
  }

 private:
  RandomFile file_;
  uint64_t offset_ = 0;
};

class WritableFile final : public rocksdb::FSWritableFile {
 public:
  WritableFile(DiskFileSystem& files, Disk& disk, std::string name)
      : files_(files), disk_(disk), name_(std::move(name)) {}
  ~WritableFile() override { disk_.release(name_); }

  using FSWritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions& /*options*/, Debug* /*debug*/) override {
    return files_.change(name_, [&](Disk& disk) {
      files_.claim_room(name_, data.size());
      disk.write(name_, size_, bytes_of_text(data.ToStringView()));
      files_.on_appended(name_, bytes_of_text(data.ToStringView()));
      size_ += data.size();
      if (size_ / kBulkSyncBytes != (size_ - data.size()) / kBulkSyncBytes) disk.sync(name_);
    });
  }
  IOStatus Sync(const IOOptions& /*options*/, Debug* /*debug*/) override {
    return files_.change(name_, [&](Disk& disk) { disk.sync(name_); });
  }
  IOStatus Flush(const IOOptions& /*options*/, Debug* /*debug*/) override { return IOStatus::OK(); }
  IOStatus Close(const IOOptions& /*options*/, Debug* /*debug*/) override { return IOStatus::OK(); }

 private:
  DiskFileSystem& files_;
  Disk& disk_;
  std::string name_;
  uint64_t size_ = 0;
};

// A Disk keeps its own directory durable.
class Directory final : public rocksdb::FSDirectory {
  IOStatus Fsync(const IOOptions& /*options*/, Debug* /*debug*/) override { return IOStatus::OK(); }
};

}  // namespace

DiskFileSystem::DiskFileSystem(Disk& disk, std::string prefix, uint64_t spare_bytes)
    : FileSystemWrapper(FileSystem::Default()),
      disk_(disk),
      prefix_(std::move(prefix)),
      spare_bytes_(spare_bytes) {}

std::string DiskFileSystem::name_of(const Path& path) const {
  return prefix_ + path.substr(path.rfind('/') + 1);
}

IOStatus DiskFileSystem::change(const std::string& name, const std::function<void(Disk&)>& action) {
  if (frozen_) return IOStatus::IOError();
  IOStatus status = attempt([&] { action(disk_); });
  if (!status.ok() && !name.ends_with(".sst")) freeze();
  return status;
}

IOStatus DiskFileSystem::read(const std::function<void(const Disk&)>& action) {
  IOStatus status = attempt([&] { action(disk_); });
  if (status.ok()) return status;
  const std::lock_guard lock(mutex_);
  failed_read_ = status.ToString();
  freeze();
  return status;
}

Bytes DiskFileSystem::read_file(const std::string& name, uint64_t offset, size_t size) const {
  if (name == staged_name_) {
    const ByteView rest = ByteView(staged_).subspan(std::min<uint64_t>(offset, staged_.size()));
    const ByteView part = rest.first(std::min(size, rest.size()));
    return {part.begin(), part.end()};
  }
  Bytes bytes = disk_.read(name, offset, size);
  if (twice_ && disk_.read(name, offset, size) != bytes)
    throw DiskError("two reads of " + name + " differ");
  return bytes;
}

void DiskFileSystem::claim_room(const std::string& name, size_t bytes) const {
  if (spare_bytes_ > 0 && name.ends_with(".sst") && disk_.room() < spare_bytes_ + bytes)
    throw DiskFull("the disk has too little room to merge the coin database's tables");
}

void DiskFileSystem::on_appended(const std::string& name, ByteView bytes) {
  if (name == staged_name_) append(staged_, bytes);
}

void DiskFileSystem::verify_staged() const {
  constexpr size_t kPieceBytes = 1 << 20;
  for (uint64_t offset = 0; offset < staged_.size(); offset += kPieceBytes) {
    const Bytes written = read_file(staged_name_, offset, kPieceBytes);
    if (disk_.read(staged_name_, offset, written.size()) != written)
      throw DiskError(staged_name_ + " does not hold what was written to it");
  }
}

void DiskFileSystem::throw_if_a_read_failed() const {
  const std::lock_guard lock(mutex_);
  if (!failed_read_.empty()) throw DiskError(failed_read_);
}

IOStatus DiskFileSystem::attempt(const std::function<void()>& action) {
  try {
    action();
    return IOStatus::OK();
  } catch (const DiskError& error) {
    found_no_room_ = dynamic_cast<const DiskFull*>(&error) != nullptr;
    // Neither as retryable nor as NoSpace: RocksDB would start a merge again and again by itself.
    return IOStatus::IOError(error.what());
  } catch (...) {
    const std::lock_guard lock(mutex_);
    escaped_ = std::current_exception();
    freeze();
    return IOStatus::IOError();
  }
}

void DiskFileSystem::rethrow() const {
  const std::lock_guard lock(mutex_);
  if (escaped_) std::rethrow_exception(escaped_);
}

IOStatus DiskFileSystem::NewSequentialFile(const Path& path, const FileOptions& /*options*/,
                                           std::unique_ptr<rocksdb::FSSequentialFile>* file,
                                           Debug* /*debug*/) {
  *file = std::make_unique<SequentialFile>(*this, name_of(path));
  return IOStatus::OK();
}

IOStatus DiskFileSystem::NewRandomAccessFile(const Path& path, const FileOptions& /*options*/,
                                             std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                             Debug* /*debug*/) {
  *file = std::make_unique<RandomFile>(*this, name_of(path));
  return IOStatus::OK();
}

IOStatus DiskFileSystem::NewWritableFile(const Path& path, const FileOptions& options,
                                         std::unique_ptr<rocksdb::FSWritableFile>* file,
                                         Debug* debug) {
  // RocksDB carries on without a record of its options, which nothing would read.
  if (name_of(path).starts_with(prefix_ + "OPTIONS")) return IOStatus::NotSupported();
  const IOStatus status =
      change(name_of(path), [&](Disk& disk) { disk.truncate(name_of(path), 0); });
  // The write-ahead log stays empty, and is never synced.
  if (!status.ok() || path.ends_with(".log")) disk_.release(name_of(path));
  return status.ok() ? ReopenWritableFile(path, options, file, debug) : status;
}

// RocksDB reopens a file only to sync it once more.
IOStatus DiskFileSystem::ReopenWritableFile(const Path& path, const FileOptions& /*options*/,
                                            std::unique_ptr<rocksdb::FSWritableFile>* file,
                                            Debug* /*debug*/) {
  *file = std::make_unique<WritableFile>(*this, disk_, name_of(path));
  return IOStatus::OK();
}

IOStatus DiskFileSystem::NewDirectory(const Path& /*path*/, const IOOptions& /*options*/,
                                      std::unique_ptr<rocksdb::FSDirectory>* directory,
                                      Debug* /*debug*/) {
  *directory = std::make_unique<Directory>();
  return IOStatus::OK();
}

IOStatus DiskFileSystem::FileExists(const Path& path, const IOOptions& options, Debug* debug) {
  uint64_t size = 0;
  const IOStatus status = GetFileSize(path, options, &size, debug);
  return status.ok() && size == 0 ? IOStatus::NotFound() : status;
}

IOStatus DiskFileSystem::GetChildren(const Path& /*path*/, const IOOptions& /*options*/,
                                     std::vector<std::string>* names, Debug* /*debug*/) {
  return read([&](const Disk& disk) {
    names->clear();
    for (const std::string& name : disk.list(prefix_))
      names->push_back(name.substr(prefix_.size()));
  });
}

IOStatus DiskFileSystem::GetFileSize(const Path& path, const IOOptions& /*options*/, uint64_t* size,
                                     Debug* /*debug*/) {
  return read([&](const Disk& disk) {
    *size = name_of(path) == staged_name_ ? staged_.size() : disk.size(name_of(path));
  });
}

IOStatus DiskFileSystem::DeleteFile(const Path& path, const IOOptions& /*options*/,
                                    Debug* /*debug*/) {
  return change(name_of(path), [&](Disk& disk) { disk.remove(name_of(path)); });
}

IOStatus DiskFileSystem::RenameFile(const Path& from, const Path& to, const IOOptions& /*options*/,
                                    Debug* /*debug*/) {
  return change(name_of(to), [&](Disk& disk) { disk.rename(name_of(from), name_of(to)); });
}

}  // namespace tessera::store
