// A relay's data directory, as real files whose syncs are skipped, with a count of what the store
// does to it. A SIGKILL loses nothing that was written, so neither does this.
#pragma once

#include "store/disk.h"

namespace tessera::virtual_time {

class MeteredDisk final : public store::Disk {
 public:
  // In virtual time the store does its housekeeping in its caller's turn, though nobody would wait
  // for that. So only the block log counts.
  struct Use {
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    bool synced = false;
  };

  explicit MeteredDisk(const std::filesystem::path& directory)
      : files_(store::open_directory(directory, store::Syncs::skipped)) {}

  Use take_use() { return std::exchange(use_, {}); }
  // A killed process runs no destructor, so whatever those do must not reach the files.
  void ignore_changes() { frozen_ = true; }

  using Disk::list;
  std::vector<std::string> list() const override { return files_->list(); }
  uint64_t size(const std::string& name) const override { return files_->size(name); }
  Bytes read(const std::string& name, uint64_t offset, size_t size) const override {
    Bytes bytes = files_->read(name, offset, size);
    if (counts(name)) use_.read_bytes += bytes.size();
    return bytes;
  }
  void write(const std::string& name, uint64_t offset, ByteView bytes) override {
    if (counts(name)) use_.written_bytes += bytes.size();
    if (!frozen_) files_->write(name, offset, bytes);
  }
  void truncate(const std::string& name, uint64_t size) override {
    if (!frozen_) files_->truncate(name, size);
  }
  void sync(const std::string& name) override {
    if (counts(name)) use_.synced = true;
    if (!frozen_) files_->sync(name);
  }
  void rename(const std::string& from, const std::string& to) override {
    if (!frozen_) files_->rename(from, to);
  }
  void remove(const std::string& name) override {
    if (!frozen_) files_->remove(name);
  }

 private:
  static bool counts(const std::string& name) { return name.starts_with("blocks-"); }

  std::unique_ptr<store::Disk> files_;
  mutable Use use_;
  bool frozen_ = false;
};

}  // namespace tessera::virtual_time
