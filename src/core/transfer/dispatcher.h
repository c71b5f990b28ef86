// Sends blocks once prepared, in order and at a set rate: pushes, and answers to requests.
#pragma once

#include <functional>
#include <list>

#include "transfer/pacer.h"
#include "transfer/prepared_block.h"
#include "transfer/range_set.h"
#include "wire/channel.h"

namespace tessera::transfer {

// What to send of one block. Many receivers may share it.
class SendPlan {
 public:
  struct Stretch {
    wire::Part part = wire::Part::body;
    ByteView bytes;
    std::vector<Range> ranges;
    uint32_t datagrams = 0;
  };

  explicit SendPlan(PreparedBlockPtr prepared) : prepared_(std::move(prepared)) {}

  SendPlan& add(wire::Part part, std::vector<Range> ranges);
  // Adds repair symbols for the body or the sketch.
  SendPlan& add_repair(wire::Part part, uint32_t symbols);
  // Adds the ranges with enough repair data for a path that loses this share of its datagrams.
  SendPlan& add_protected(wire::Part part, std::vector<Range> ranges, double loss);

  const PreparedBlock& prepared() const { return *prepared_; }
  const std::vector<Stretch>& stretches() const { return stretches_; }
  uint32_t datagrams() const { return datagrams_; }

 private:
  void add_stretch(wire::Part part, ByteView bytes, std::vector<Range> ranges);

  PreparedBlockPtr prepared_;
  std::vector<Stretch> stretches_;
  uint32_t datagrams_ = 0;
};
using SendPlanPtr = std::shared_ptr<const SendPlan>;

// What a request asks for; null if that does not fit the block.
SendPlanPtr plan_for(const wire::Request& request, PreparedBlockPtr prepared);

class Dispatcher {
 public:
  // What is sent is charged to `port` too, if given, so that its other users make room.
  explicit Dispatcher(double bytes_per_s, Pacer* port = nullptr);
  ~Dispatcher();

  // `opening`, if given, sends what must go just before the data. `plan` may be null.
  void enqueue(wire::Channel& channel, SendPlanPtr plan, uint64_t token,
               std::function<void(wire::Channel&)> opening = nullptr, Instant expires = kNever);
  // Looks no further than the first job that has not expired.
  void drop_expired(Instant now);
  void cancel_if(const std::function<bool(const wire::Channel&, const PreparedBlock&)>& predicate);
  void clear();
  // Sends a bounded amount, so that its caller keeps reading.
  Instant advance(Instant now);

  void set_rate(double bytes_per_s) { pacer_.set_rate(bytes_per_s); }
  bool idle() const { return jobs_.empty(); }
  size_t size() const { return jobs_.size(); }
  // How long what is enqueued now would wait.
  Duration backlog() const;

 private:
  struct Job;
  // Sends about a train. Returns how much of the port that takes.
  size_t send_some(Job& job);

  Pacer pacer_;
  Pacer* port_;
  std::list<Job> jobs_;
  uint64_t datagrams_waiting_ = 0;
};

}  // namespace tessera::transfer
