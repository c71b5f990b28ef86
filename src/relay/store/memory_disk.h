// A disk in memory that fails on request, for simulations and tests. Given the same calls and
// seeds it behaves the same. A copy is a backup; assigning one back is a rollback, and assigning
// MemoryDisk{} empties it.
#pragma once

#include <map>
#include <mutex>

#include "store/disk.h"

namespace tessera::store {

// Thrown in place of a write when the power fails. It is deliberately no std::exception: nothing
// but the simulation's own driver may catch it.
struct PowerCut {};

class MemoryDisk final : public Disk {
 public:
  MemoryDisk() = default;
  MemoryDisk(const MemoryDisk& other) { *this = other; }
  MemoryDisk& operator=(const MemoryDisk& other);

  // Lets `count` more changes (write, truncate, sync, rename, remove) through. All later ones
  // throw PowerCut, until crash().
  void cut_power_after(uint64_t count);
  // Restarts after a power cut: each unsynced change is kept, lost or torn, as the seed decides.
  void crash(uint64_t seed);
  // While set, the cache takes writes and the device takes nothing. Each truncation and sync throws
  // DiskError, and what a sync was to write stays in the cache alone.
  void fail_device(bool fail);
  // The process ends, and with it the memory of what failed syncs have left to be written again.
  // Reads still show that, until a crash or drop_cached().
  void end_process();
  // Writes that would take the total size over this throw DiskError.
  void set_capacity(uint64_t bytes);
  static constexpr uint64_t kUnlimited = UINT64_MAX;

  // Damage, also to synced data, in a file and at a place that the seed decides.
  void flip_byte(uint64_t seed);
  void cut_file(uint64_t seed);
  // The last byte of the first place that has these.
  void flip_byte_of(ByteView bytes);

  uint64_t used() const;
  uint64_t changes() const;
  uint64_t syncs() const;

  using Disk::list;
  std::vector<std::string> list() const override;
  uint64_t size(const std::string& name) const override;
  Bytes read(const std::string& name, uint64_t offset, size_t size) const override;
  void drop_cached(const std::string& name) const override;
  uint64_t room() const override;
  void write(const std::string& name, uint64_t offset, ByteView bytes) override;
  void truncate(const std::string& name, uint64_t size) override;
  void sync(const std::string& name) override;
  void release(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;

 private:
  // A write, or without bytes a truncation to `offset`.
  struct Change {
    uint64_t offset = 0;
    std::optional<Bytes> bytes;
    void apply(Bytes& content) const;
  };
  struct File {
    Bytes content;
    std::optional<Bytes> synced;
    std::vector<Change> unsynced;
    size_t failed = 0;       // The first so many of `unsynced` reach the device only by a sync.
    bool forgotten = false;  // `content` has changes that never will.
    void forget_failed();
    void show_device();
  };
  struct State {
    std::map<std::string, File> files;
    uint64_t capacity = kUnlimited;
    uint64_t power_fails_at = kUnlimited;
    bool device_fails = false;
    uint64_t changes = 0;
    uint64_t syncs = 0;
  };

  std::unique_lock<std::recursive_mutex> begin_change();
  void require_device(const std::string& name) const;
  void record(const std::string& name, Change change);
  void damage(uint64_t seed, void (*harm)(Bytes& content, size_t place));

  mutable std::recursive_mutex mutex_;
  mutable State state_;
};

}  // namespace tessera::store
