// Tells a bad sector from a passing error, by how long reading it has failed.
//
// A place is a page of a file. It counts as lost once reading it has failed kFailures times over
// kPatience, and never worked in between. Memory is bounded: a disk that fails in thousands of
// places is out as a whole, and the count then starts afresh.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "base/time.h"

namespace tessera::store {

inline constexpr uint64_t kPageBytes = 4096;

// Safe to use from several threads.
class BadPlaces {
 public:
  // Twice the 30 s after which Linux gives up on a SCSI or NVMe command and resets the device.
  static constexpr Duration kPatience = 60s;
  static constexpr unsigned kFailures = 3;

  // Returns whether the place is lost.
  bool on_failed(const std::string& name, uint64_t offset, Instant now);
  void on_read(const std::string& name, uint64_t offset, size_t size);

 private:
  struct Failures {
    Instant first;
    unsigned count = 0;
  };

  std::atomic<bool> any_ = false;  // So that reads of a sound disk take no lock.
  std::mutex mutex_;
  std::map<std::pair<std::string, uint64_t>, Failures> pages_;
};

}  // namespace tessera::store
