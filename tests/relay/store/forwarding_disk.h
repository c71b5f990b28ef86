// Passes each call on to another disk. A test overrides those that it watches or spoils.
#pragma once

#include "store/disk.h"

namespace tessera::store {

class ForwardingDisk : public Disk {
 public:
  explicit ForwardingDisk(Disk& disk) : disk_(disk) {}

  using Disk::list;
  std::vector<std::string> list() const override { return disk_.list(); }
  uint64_t size(const std::string& name) const override { return disk_.size(name); }
  Bytes read(const std::string& name, uint64_t offset, size_t size) const override {
    return disk_.read(name, offset, size);
  }
  void write(const std::string& name, uint64_t offset, ByteView bytes) override {
    disk_.write(name, offset, bytes);
  }
  void truncate(const std::string& name, uint64_t size) override { disk_.truncate(name, size); }
  void sync(const std::string& name) override { disk_.sync(name); }
  void release(const std::string& name) override { disk_.release(name); }
  void rename(const std::string& from, const std::string& to) override { disk_.rename(from, to); }
  void remove(const std::string& name) override { disk_.remove(name); }

 private:
  Disk& disk_;
};

}  // namespace tessera::store
