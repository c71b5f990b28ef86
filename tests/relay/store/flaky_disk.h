// A disk on which a few calls in a row go wrong, and all others are those of another disk.
#pragma once

#include <set>

#include "store/disk.h"

namespace tessera::store {

class FlakyDisk final : public Disk {
 public:
  enum class Fault : uint8_t {
    refused,      // The call throws, and has done nothing.
    half_done,    // A change throws after taking effect, a write after half. A read ends early.
    wrong_bytes,  // A read gives one wrong byte.
  };
  struct Plan {
    Fault fault = Fault::refused;
    uint64_t first_call = UINT64_MAX;
    uint64_t calls = 1;
  };

  FlakyDisk(Disk& disk, Plan plan) : disk_(disk), plan_(plan) {}

  uint64_t calls() const { return calls_; }
  bool struck() const { return struck_; }
  const std::set<std::string>& removed() const { return removed_; }

  using Disk::list;
  std::vector<std::string> list() const override {
    if (strikes(Fault::refused)) fail();
    return disk_.list();
  }
  uint64_t size(const std::string& name) const override {
    if (strikes(Fault::refused)) fail();
    return disk_.size(name);
  }
  Bytes read(const std::string& name, uint64_t offset, size_t size) const override {
    Bytes bytes = disk_.read(name, offset, size);
    if (!strikes(plan_.fault)) return bytes;
    if (plan_.fault == Fault::refused) fail();
    if (plan_.fault == Fault::half_done) bytes.resize(bytes.size() / 2);
    if (plan_.fault == Fault::wrong_bytes && !bytes.empty()) bytes[calls_ % bytes.size()] ^= 0x10;
    return bytes;
  }
  void write(const std::string& name, uint64_t offset, ByteView bytes) override {
    change([&](bool fails) { disk_.write(name, offset, bytes.first(bytes.size() / (1 + fails))); });
  }
  void truncate(const std::string& name, uint64_t size) override {
    change([&](bool) { disk_.truncate(name, size); });
  }
  void sync(const std::string& name) override {
    change([&](bool) { disk_.sync(name); });
  }
  void start_sync(const std::string& /*name*/) override {
    change([](bool) {});
  }
  void rename(const std::string& from, const std::string& to) override {
    change([&](bool) { disk_.rename(from, to); });
  }
  void remove(const std::string& name) override {
    removed_.insert(name);
    change([&](bool) { disk_.remove(name); });
  }

 private:
  [[noreturn]] static void fail() { throw DiskError("Input/output error"); }

  // Counts a call, to which this fault can happen.
  bool strikes(Fault fault) const {
    const bool due = calls_ >= plan_.first_call && calls_ - plan_.first_call < plan_.calls;
    ++calls_;
    struck_ |= due && fault == plan_.fault;
    return due && fault == plan_.fault;
  }
  void change(const auto& action) {
    const bool fails = strikes(plan_.fault == Fault::refused ? Fault::refused : Fault::half_done);
    if (fails && plan_.fault == Fault::refused) fail();
    action(fails);
    if (fails) fail();
  }

  Disk& disk_;
  Plan plan_;
  mutable uint64_t calls_ = 0;
  mutable bool struck_ = false;
  std::set<std::string> removed_;
};

}  // namespace tessera::store
