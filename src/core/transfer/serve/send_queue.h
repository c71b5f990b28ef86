// The paced queue through which block data leaves a process: replies to standing requests, by the
// rules of RequestTable, and pushes. A relay's fast path, which may not allocate, uses that table
// directly.
//
// 1. It takes its part of the port's rate, and charges the port for all that it sends.
// 2. It sends only while the port is no further ahead than its lead, so of two queues on one port
//    the one with the longer lead goes first.
// 3. A reply that has begun is finished first.
// 4. One call sends a bounded amount, so that its caller keeps reading.
#pragma once

#include "transfer/serve/pacer.h"
#include "transfer/serve/request_table.h"
#include "transfer/serve/transmission.h"

namespace tessera::transfer {

class SendQueue {
 public:
  struct Terms {
    double part = 1;
    Duration lead = 1h;
    size_t lanes = 1;
    size_t capacity = SIZE_MAX;
    // A host that wakes late may send up to this far ahead, or its port would idle meanwhile.
    Duration most_burst = Transmission::kBurst;
    bool fills = false;  // It also takes what others leave of the port.
  };

  SendQueue(Pacer& port, const Terms& terms)
      : port_(port), terms_(terms), table_(terms.lanes, terms.capacity) {}

  // Returns a key for cancel(). It is dropped if the queue is full.
  uint64_t push(Transmission transmission, Lane lane = 0);
  // Answers the asker, if there is anything to say. Returns whether the request is new and stands.
  // It must not be a withdrawal.
  bool on_request(wire::Channel& asker, const wire::Request& request, Lane lane, Transmission reply,
                  Instant now);
  void withdraw(const wire::Channel& asker, uint64_t token) {
    cancel(key_of(asker.session, asker.path.remote, token));
  }
  // Does nothing if it has ended.
  void cancel(uint64_t key);
  // The predicates take a lane and a transmission.
  template <class Predicate>
  void cancel_if(Predicate predicate) {
    table_.remove_if([&](const Entry& entry) { return predicate(entry.lane, *entry.job); });
  }
  template <class Predicate>
  bool holds(Predicate predicate) {
    return table_.find_if([&](const Entry& entry) { return predicate(entry.lane, *entry.job); });
  }
  void clear() {
    table_.remove_if([](const Entry&) { return true; });
  }
  Instant advance(Instant now);

  void set_part(double part, bool fills = false) {
    terms_.part = part;
    terms_.fills = fills;
  }
  bool idle() const { return table_.size() == 0; }
  size_t size() const { return table_.size(); }
  // How long what enters this lane now would wait for the others in the queue.
  Duration backlog(Lane lane = 0) const { return pace().time_for(table_.ahead_of(lane)); }
  uint64_t datagrams_sent() const { return datagrams_sent_; }
  uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  using Table = RequestTable<std::optional<Transmission>>;
  using Entry = Table::Entry;

  double rate() const { return port_.rate() * terms_.part; }
  Pace pace() const { return {.seconds_per_datagram = kWireBytesPerDatagram / rate()}; }
  Entry* next(Instant now);
  void send_train(Entry& entry, Instant now);

  Pacer& port_;
  Terms terms_;
  Table table_;
  Instant free_at_ = kLongAgo;  // of its own part
  Instant wake_at_ = kNever;
  Duration burst_{};
  uint64_t pushes_ = 0;
  uint64_t begun_ = 0;  // the key of the reply that was sent from last
  uint64_t datagrams_sent_ = 0;
  uint64_t bytes_sent_ = 0;
};

}  // namespace tessera::transfer
