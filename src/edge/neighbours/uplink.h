// Finds out what a serving port's line carries, which may be a twentieth of its cap.
//
// 1. Loss is what an asker asks for again. Its own report misses a reply of which nothing came,
//    which is how a full queue drops, and tells of a large loss only as fast as that is made good.
//    So only bytes that left within the last second count, each of them once. A push
//    counts for nothing, since a first one overruns thin lines at the far end as well.
// 2. Light loss moves the rate by the rules of transfer::Port. Heavy loss cuts it deeply at
//    once, and what left at a higher rate counts no further.
// 3. An asker's own queue has room for the *opening* of a reply that follows a pause, and the
//    port's full queue spares no part. So repeats move the rate only while openings are lost too.
// 4. The lower rate binds only networks that have themselves lost data in the last minutes. A slow
//    line soon makes that all of them. A stranger who feigns loss slows its own replies. A
//    network's streams count apart, since it turns to them when its datagrams are lost.
//
// journal/serving-port.md has the measurements.
#pragma once

#include "neighbours/places.h"
#include "neighbours/usage.h"
#include "transfer/coding/range_set.h"
#include "transfer/serve/port.h"
#include "wire/messages.h"

namespace tessera::neighbours {

class Uplink {
 public:
  explicit Uplink(transfer::Port& cap) : cap_(cap) {}

  // The request is new, and stands for as long as the pointer lives.
  void on_request(const wire::Channel& asker, const std::shared_ptr<const wire::Request>& request,
                  Instant now);
  void on_withdrawal(const wire::Channel& asker, uint64_t token);
  // Call it whenever the queue has had its turn.
  void on_sent(uint32_t datagrams, Instant now);
  void on_pushed(wire::Network network, uint32_t datagrams, Instant now) {
    fill_queue(network, datagrams, now);
  }
  // Whether it asks for only a few datagrams, of a block that this asker has just been sent.
  bool is_repair(const wire::Channel& asker, const wire::Request& request, Instant now) const;

  // For a reply by this path, if that is not the port's rate.
  std::optional<double> rate_for(const wire::Path& path, Instant now) const;

 private:
  struct Reply {
    wire::Channel channel;
    std::weak_ptr<const wire::Request> standing;
    ledger::Hash block;
    wire::Part part = wire::Part::body;
    uint64_t token = 0;
    transfer::RangeSet ranges;
    Instant ended = kNever;
    bool tests_rate = true;  // It leaves at the port's present rate.
    transfer::RangeSet opening{};

    bool precedes(const wire::Channel& asker, const wire::Request& request) const {
      return ended != kNever && channel.path.remote == asker.path.remote &&
             block == request.block && part == request.part;
    }
  };
  // In datagrams.
  struct Repeats {
    uint32_t all = 0;
    uint32_t at_present_rate = 0;
  };

  uint32_t fill_queue(wire::Network network, uint32_t datagrams, Instant now);
  void cut_if_heavy(double lost, Instant now);
  Repeats take_repeats(const wire::Channel& asker, const wire::Request& request, Instant now);

  transfer::Port& cap_;
  Places<Reply> replies_{512};
  Instant cut_at_ = kLongAgo;
  // All in datagrams.
  Usage asked_{10min};
  Usage lost_{10min};
  Usage queued_{100ms};  // at the far end
  Usage openings_{1s};
  Usage openings_lost_{1s};
  Usage sent_since_cut_{1s};
  Usage lost_since_cut_{1s};
};

}  // namespace tessera::neighbours
