// A flat directory of files: the only way by which anything durable is read or written.
//
// After a power cut, a file holds what it held at its last sync(), and any part of what was
// written since. A file that was never synced may be gone. All members are safe to call from
// several threads, of which one at a time may change a given file.
//
// A sync that passes covers all changes to the file since the last that did, also if some failed
// in between. It says nothing of what an earlier process wrote: see base/durable.h.
//
// An error is never the end of a file, nor a missing one: any call may throw DiskError, and says
// nothing then about what is stored. Only a place that stays unreadable (see bad_places.h), on a
// disk that takes writes, is given as the file's end, and so counts as damage.
#pragma once

#include <filesystem>
#include <memory>
#include <stdexcept>
#include <stop_token>

#include "base/durable.h"

namespace tessera::store {

// The disk is full or failing. The same call may succeed later.
class DiskError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Other files would get no room either.
class DiskFull : public DiskError {
 public:
  using DiskError::DiskError;
};

// The file's owner or mode forbids it, which only the operator can mend.
class AccessDenied : public DiskError {
 public:
  using DiskError::DiskError;
};

// One read proves no damage. `read` returns something false if it found any.
auto believing_damage_twice(const auto& read) {
  auto result = read();
  if (!result) result = read();
  return result;
}

inline void throw_if_stopped(const std::stop_token& stop) {
  if (stop.stop_requested()) throw DiskError("the store is closing");
}

// A long file is synced this often while it is written, since a block's sync may have to wait for
// whatever else is on its way to the device.
inline constexpr uint64_t kBulkSyncBytes = 4 << 20;

class Disk {
 public:
  virtual ~Disk() = default;

  // In alphabetical order.
  virtual std::vector<std::string> list() const = 0;
  std::vector<std::string> list(std::string_view prefix) const {
    std::vector<std::string> names = list();
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
    return names;
  }
  // Zero if there is no such file.
  virtual uint64_t size(const std::string& name) const = 0;
  // Shorter than asked where the file ends.
  virtual Bytes read(const std::string& name, uint64_t offset, size_t size) const = 0;
  // A hint that what was read was wrong: the next read should ask the device again.
  virtual void drop_cached(const std::string& /*name*/) const {}
  // Since it was opened, if it keeps count.
  virtual uint64_t bytes_read() const { return 0; }
  // About how many more bytes it takes, if it knows.
  virtual uint64_t room() const { return UINT64_MAX; }

  // These create the file if needed, and may throw with some or all of the work done.
  virtual void write(const std::string& name, uint64_t offset, ByteView bytes) = 0;
  virtual void truncate(const std::string& name, uint64_t size) = 0;
  virtual void sync(const std::string& name) = 0;
  // A hint that sync() will follow: the device may start now.
  virtual void start_sync(const std::string& /*name*/) {}
  // No sync() will follow for what has been written, which the system may then lose unnoticed.
  virtual void release(const std::string& /*name*/) {}

  // These are atomic, and durable on return. They too may throw after taking effect. A file is
  // synced before it is renamed.
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;
};

using tessera::Syncs;

// Whether this errno says nothing about the settings, so that another try may succeed.
bool may_pass(int error);

// The real thing. Creates the directory if needed and locks it until destroyed. Throws InputError
// if it cannot be used, or if it is locked already, and DiskError for an error that may pass.
std::unique_ptr<Disk> open_directory(const std::filesystem::path& directory,
                                     Syncs syncs = Syncs::real);
// Without the lock, and whether or not it may be written to.
std::unique_ptr<Disk> inspect_directory(const std::filesystem::path& directory);

}  // namespace tessera::store
