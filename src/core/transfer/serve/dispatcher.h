// Sends a relay's transmissions in order and at a set rate: pushes, and answers to requests. No
// call takes longer for a longer queue, but to empty it.
#pragma once

#include <deque>

#include "transfer/serve/pacer.h"
#include "transfer/serve/transmission.h"

namespace tessera::transfer {

class Dispatcher {
 public:
  // What is sent is charged to `port` too, if given, so that its other users make room.
  explicit Dispatcher(double bytes_per_s, Pacer* port = nullptr)
      : pacer_(bytes_per_s), port_(port) {}

  // Returns the job's number.
  uint64_t enqueue(wire::Channel& channel, SendPlanPtr plan, uint64_t token,
                   Transmission::Opening opening = nullptr, Instant expires = kNever);
  // Does nothing if the job has ended.
  void cancel(uint64_t job);
  // Looks no further than the first job that has not expired.
  void drop_expired(Instant now);
  void clear() { drop_expired(kNever); }
  // Sends a bounded amount, so that its caller keeps reading.
  Instant advance(Instant now);

  void set_rate(double bytes_per_s) { pacer_.set_rate(bytes_per_s); }
  bool idle() const { return jobs_.empty(); }
  size_t size() const { return jobs_.size(); }
  // How long what is enqueued now would wait.
  Duration backlog() const;

 private:
  struct Job {
    std::optional<Transmission> transmission;  // None once it has ended; never so at the front.
    Instant expires;
  };

  Pacer pacer_;
  Pacer* port_;
  std::deque<Job> jobs_;
  uint64_t first_job_ = 0;  // the number of the one at the front
  uint64_t datagrams_waiting_ = 0;
};

}  // namespace tessera::transfer
