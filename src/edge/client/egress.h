// The one way out of a client. Nothing else holds its host's outbox.
//
// 1. Every question takes a token from one bucket. With none left it is dropped, and its sender
//    repeats it as after any loss. timers.h lists all that can make a client ask.
// 2. Each useful answer gives a token back; `busy` does not. What answers put in above the
//    bucket's depth lasts about a second, which is enough to pay for the next question.
// 3. Otherwise the bucket fills at a steady rate, which follows from the client's duties, and holds
//    one sweep of every address. So the more is lost, the less is sent, unless the loss is the
//    line's own.
// 4. Each kind leaves a part of the bucket to the next: probes and upkeep, then requests for
//    data, then polls and questions about blocks, and last offers and the way through neighbours.
//    But a request for data and a question about blocks may each borrow a token every 400 ms, or
//    more often in a search, and the first eight tokens that requests earn are kept for requests.
//    So a search for neighbours cannot starve a download.
//    And a regular poll, of which each path has one in a period, leaves even if there is no token:
//    a relay that has lost its disk may need this client's witness, which answers its silence.
// 5. Answers and block data are no questions. A SendQueue paces those. Nor is what the client
//    carries for others, which its Carrier rations, or an AskStripe, which an Inflow bounds, or
//    a sign of life, of which each way has one in a review.
//
// Invariant: over any time, the questions sent are at most the depth and two, plus the rate for
// that time, plus the answers taken in it and the credit that was left from before, plus the
// regular polls.
#pragma once

#include "wire/channel.h"

namespace tessera::client {

class Egress final : public wire::Outbox {
 public:
  // What the promises ask of a client.
  struct Duties {
    size_t relay_paths = 0;  // from each local address to each relay
    size_t addresses = 0;    // on those paths
    size_t neighbours = 0;
    bool seeks_carriers = false;  // It has no way but one-way paths.
    bool has_carrier = false;     // One of those works.
    bool admitted = false;        // by some relay
    bool served = false;          // A relay that hears half of the roster has answered lately.
    bool submits = false;         // It is a pool, or has a block on its way.
    bool lossy = false;           // Its line loses much, however little is sent.

    bool operator==(const Duties&) const = default;
  };
  struct Budget {
    double per_s = 0;
    double depth = 0;
    double for_carriers = 0;  // of that depth, which straight polls and all below them leave
    Duration loan_gap{};
  };
  static Budget budget_for(const Duties& duties);
  static bool is_question(ByteView datagram);
  // Data and word of a request are not counted here, since only their download knows if they are.
  static bool is_answer(ByteView datagram);

  explicit Egress(wire::Outbox& outbox) : outbox_(outbox) {}

  void set_duties(const Duties& duties);
  // Call it before anything is sent at this time.
  void set_time(Instant now);
  void on_answers(uint64_t count) { spent_ -= static_cast<double>(count); }
  // The same, for the answers to requests for data.
  void on_replies(uint64_t count);
  // The next question is a regular poll, or its repeat with the pass that it has brought.
  void insist() { insists_ = true; }
  // When a relay that the client does not rely on may be probed.
  Instant probe_at() const;
  bool has_spare_tokens() const { return probe_at() <= now_; }
  Instant takes_request_at() const override;
  void send_train(const wire::Path& path, ByteView train, size_t stride) override;

  // What has left since the last call occupies this much of the uplink.
  struct WireBytes {
    size_t own = 0;
    size_t for_others = 0;  // served or carried
  };
  WireBytes take_wire_bytes() { return std::exchange(wire_bytes_, {}); }
  uint64_t dropped() const { return dropped_; }

 private:
  // When a question can be sent that leaves so many tokens.
  Instant room_at(double left) const;

  wire::Outbox& outbox_;
  Budget budget_ = budget_for({});
  double spent_ = 0;     // below 0 after answers
  uint64_t earned_ = 0;  // by requests, and not in the bucket
  Instant now_ = kLongAgo;
  Instant asked_ = kLongAgo;  // for data
  Instant asked_of_blocks_ = kLongAgo;
  bool insists_ = false;
  WireBytes wire_bytes_;
  uint64_t dropped_ = 0;
};

}  // namespace tessera::client
