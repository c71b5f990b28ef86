// Sends blocks from parcels, in order and at a set rate: pushes, and answers to requests.
#pragma once

#include <functional>
#include <list>

#include "transfer/pacer.h"
#include "transfer/parcel.h"
#include "transfer/range_set.h"
#include "wire/channel.h"

namespace tessera::transfer {

// What to send of one block. Many receivers may share it.
class Shipment {
 public:
  struct Stretch {
    wire::Part part = wire::Part::body;
    ByteView bytes;
    std::vector<Range> ranges;
    uint32_t datagrams = 0;
  };

  explicit Shipment(ParcelPtr parcel) : parcel_(std::move(parcel)) {}

  Shipment& add(wire::Part part, std::vector<Range> ranges);
  // Adds repair symbols for the body or the sketch.
  Shipment& add_repair(wire::Part part, uint32_t symbols);
  // Adds the ranges with enough repair data for a path that loses this share of its datagrams.
  Shipment& add_protected(wire::Part part, std::vector<Range> ranges, double loss);

  const Parcel& parcel() const { return *parcel_; }
  const std::vector<Stretch>& stretches() const { return stretches_; }
  uint32_t datagrams() const { return datagrams_; }

 private:
  void add_stretch(wire::Part part, ByteView bytes, std::vector<Range> ranges);

  ParcelPtr parcel_;
  std::vector<Stretch> stretches_;
  uint32_t datagrams_ = 0;
};
using ShipmentPtr = std::shared_ptr<const Shipment>;

// What a request asks for; null if that does not fit the block.
ShipmentPtr shipment_for(const wire::Request& request, ParcelPtr parcel);

class Dispatcher {
 public:
  // What is sent is charged to `port` too, if given, so that its other users make room.
  explicit Dispatcher(double bytes_per_s, Pacer* port = nullptr);
  ~Dispatcher();

  // `opening`, if given, sends what must go just before the data. `shipment` may be null.
  void enqueue(wire::Channel& channel, ShipmentPtr shipment, uint64_t token,
               std::function<void(wire::Channel&)> opening = nullptr, Instant expires = kNever);
  // Looks no further than the first job that has not expired.
  void drop_expired(Instant now);
  void cancel_if(const std::function<bool(const wire::Channel&, const Parcel&)>& predicate);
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
