// The one queue through which blocks leave a client: by class, by rank, and otherwise in order.
#pragma once

#include <list>

#include "client/submit/taker.h"
#include "transfer/serve/transmission.h"

namespace tessera::client {

// What the uplink's own queue is taken to hold.
inline constexpr Duration kUplinkQueue = 100ms;

class UploadQueue {
  using Route = TakerPath;

 public:
  enum class Class : uint8_t {
    burst,  // It leaves at once, and the others wait while the uplink carries it.
    push,   // These leave as the uplink falls idle.
    spare,
    blind,
  };
  struct Job {
    Class kind;
    uint32_t rank;  // within its class, the lower first
    Route route;
    ledger::Hash block;
    double bytes_per_s;  // at which the uplink is taken to carry it
    Duration lead;       // how far it may run ahead of that
    transfer::Transmission transmission;
  };

  void add(Job job);
  template <class Predicate>
  void cancel_if(Predicate predicate) {
    jobs_.remove_if(predicate);
  }
  template <class Predicate>
  bool holds(Predicate predicate) const {
    return std::ranges::any_of(jobs_, predicate);
  }
  size_t size() const { return jobs_.size(); }
  // How long such a job would wait for the others.
  Duration backlog(Class kind, uint32_t rank = 0) const;
  // The uplink has been given these without waiting for it.
  void charge(size_t wire_bytes, double bytes_per_s, Instant now);
  // When all that has been sent should have left the uplink.
  Instant idle_at() const { return idle_at_; }
  // The same for the last train that was no burst.
  Instant paced_until() const { return paced_until_; }
  Instant advance(Instant now);

 private:
  std::list<Job> jobs_;
  Instant idle_at_ = kLongAgo;
  Instant paced_until_ = kLongAgo;
};

}  // namespace tessera::client
