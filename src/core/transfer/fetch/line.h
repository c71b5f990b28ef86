// The bottleneck through which requested data arrives: a client's downlink, or an offerer's uplink.
// Requests are spaced to its rate, each small enough for a short queue, with little more
// outstanding than the round trip needs. That rate is the lower of two.
//
// 1. The *peak*. A reply leaves its sender as one burst, so its spacing shows the wire's rate at
//    once. One that comes out of order shows only bounds, within which the peak doubles.
// 2. The *ceiling*, for a policer, a shaper or a rival that passes less. One loop keeps it a little
//    above what arrives. An overflow brings it down to what has come, and a request to the most
//    that one has brought. It then grows, slowly at first. A backlog begins low: a slow start.
//
// An overflow spares the start of a reply and takes its end. So what is lost even at the start is
// the path's *own loss*, which no lower rate would cure, and only loss beyond that counts.
//
// Delay lowers neither. If an answer is late although the line stood idle, the delay is of others'
// making. That *lag*, over a path's best round trip, widens the window and the timeouts at once.
//
// A supplier that cuts its own replies can hold the ceiling at kLeastCeiling, at which P2 holds.
// One alone does so only until another is asked. journal/line.md has the measurements.
#pragma once

#include <array>
#include <cmath>

#include "transfer/serve/pacer.h"
#include "wire/messages.h"

namespace tessera::transfer {

class Line {
 public:
  // Fewer datagrams measure nothing; but half as many do on a line whose queue these would fill.
  static constexpr uint32_t kLeastTrain = 8;
  // A home line. A faster one is measured within a round trip; a slower one loses part of a flight.
  // All rates are bytes a second on the wire.
  static constexpr double kAssumedRate = mbit_to_bytes_per_s(50);

  // A policer passes one burst for each request. So many a second a node may send, and a relay.
  static constexpr double kNodesRequests = 110;
  static constexpr double kRelaysRequests = 1000;

  // A rate of 0 is not known yet.
  explicit Line(double bytes_per_s = 0, double requests_per_s = kNodesRequests);

  // What was measured is of another path. What is in flight still counts.
  void start_over(double bytes_per_s);

  // The peak, or 0.
  double measured_rate() const { return samples_taken_ > 0 ? peak_ : 0; }
  // For all suppliers together. One reply that is cut short may only show a hijack.
  double shared_rate() const { return limit_.shared || limit_.repeated ? rate() : peak_; }
  Duration time_for(size_t bytes) const { return pacer_.time_for(bytes); }
  Duration lag() const { return lag_; }
  // How long after a later datagram an earlier one may still come.
  Duration reordering() const { return reordering_; }

  // The share of datagrams that its own loss leaves.
  double passing() const;
  // It loses so many, and one by one as no full port does, that silence says little of a source.
  bool is_lossy() const;

  uint32_t request_bytes() const { return request_bytes_; }
  // The same for a source that sends no faster than this, and so in no one burst.
  uint32_t request_bytes(double bytes_per_s) const;
  // A larger reply was asked for, or pushed, before the line was known to be this slow.
  uint32_t oversize_bytes() const { return 2 * request_bytes(); }
  // When all that has been asked for should have passed.
  Instant free_at() const { return pacer_.free_at(); }
  uint32_t in_flight() const { return in_flight_; }
  // How long all that is in flight from a source this far away may take to arrive.
  Duration drain_time(Duration rtt) const;
  // Whether `bytes` more may be in flight from a source this far away, behind such a queue.
  bool has_room(uint32_t bytes, Duration rtt, Duration wait) const;
  // When the next request may leave. Hosts wake about once a millisecond.
  Instant ready_at() const { return free_at() - 2ms; }

  // Old blocks are being fetched, and no new one.
  void set_bulk(bool bulk);
  bool in_bulk() const { return bulk_; }
  // They were asked of a source that lacks them.
  void on_denied(uint32_t bytes);
  // Something else takes this much of the line.
  void on_overhead(uint32_t bytes, Instant now);
  // They have come, or never will.
  void on_settled(uint32_t bytes) { in_flight_ -= bytes; }

  using Supplier = const void*;  // only ever compared

  // Times one reply. Other replies' datagrams in between count too, as they shared the line.
  struct Train {
    Instant asked = kLongAgo;  // unless it was pushed
    Supplier supplier = nullptr;
    double asked_rate = 0;
    uint64_t count_at_asking = 0;
    Instant first = kNever;
    Instant last{};
    uint64_t count_at_first = 0;
    uint64_t count_at_last = 0;
    uint32_t received = 0;
    uint32_t next_place = 0;
    uint32_t holes = 0;  // runs of datagrams that were passed over
    uint32_t timed = 0;  // of those
    uint32_t burst = 0;  // that is timed
    uint32_t start = 0;  // a bit for each of its first places that came
    // The first to come, and the furthest so far, by how many they had behind them.
    struct Mark {
      uint32_t left = UINT32_MAX;
      Instant came = kNever;
    } opener, leader;
    Duration overtaken{};  // The most that one has come after a later one.

    // Before Line::on_datagram(), if it is known how many were sent behind that one.
    void note_order(uint32_t left, Instant arrived);
    // Of its own pieces, in bytes a second; 0 if they are too few to tell. Where their order leaves
    // room, it is the nearest to `guess`.
    double rate(double guess = 0) const;
  };
  // The next requests are for this one.
  void turn_to(Supplier supplier, Instant now);
  // Returns the train of its reply.
  Train on_request(uint32_t bytes, Instant now);
  // The reply to that request has begun, over a path of this round trip.
  void on_answer(const Train& train, Duration rtt, Instant arrived);
  // A datagram that is not timed.
  void on_arrival(Instant arrived);
  // `position` is within its reply, if that is known.
  void on_datagram(Train& train, Instant arrived, std::optional<uint32_t> position = {});
  // A reply may be late because the line is far slower than assumed, so it gives the first measure.
  void on_late_datagram(const wire::DataHeader& header, Instant arrived);
  // So many of its datagrams should have come, from a source that delivers.
  void on_reply(const Train& train, uint32_t expected, Instant now);
  void on_train_ended(const Train& train, uint32_t expected);
  // The same, if the sender's own uplink may have slowed it. The line is at least that fast.
  void on_slowed_train(const Train& train, uint32_t expected);
  // Pushes from several have overflowed it, and it has passed about this.
  void on_flood(double bytes_per_s, Instant now);

 private:
  // What has arrived in about an eighth of a second.
  struct Period {
    Instant began = kLongAgo;
    Instant ended = kNever;
    uint32_t datagrams = 0;
    uint32_t lost = 0;
    uint32_t longest_reply = 0;
    bool cut_a_reply = false;

    double rate(Instant now) const;
  };

  double rate() const { return std::min({peak_, limit_.ceiling, bulk_ ? bulk_ceiling_ : peak_}); }
  double window(Duration rtt) const;
  void take_sample(const Train& train);
  void lower_ceiling(double bytes_per_s, Instant now);
  void update_rate();

  Pacer pacer_;
  double requests_per_s_;
  double peak_ = 0;
  std::array<float, 7> samples_{};
  uint32_t samples_taken_ = 0;

  struct Limit {
    double ceiling = HUGE_VAL;
    uint32_t burst = UINT32_MAX;  // in datagrams
    Instant overflowed = kLongAgo;
    bool repeated = false;
    bool shared = false;  // by two suppliers
  } limit_;
  double bulk_ceiling_ = 0;
  bool bulk_ = false;
  Period period_;
  Period last_period_;
  uint32_t calm_periods_ = 0;    // since the last overflow
  Supplier supplier_ = nullptr;  // of the next request
  Supplier suspect_ = nullptr;   // of the last overflow

  Duration lag_{};
  Instant lag_seen_ = kLongAgo;
  bool full_ = false;  // The last answer stood behind earlier ones.
  Duration reordering_{};
  // The datagrams at the starts of the last replies. Before any, a few are taken to have come.
  struct Starts {
    double sent = kLeastTrain;
    double lost = 0;
  } starts_;
  // Likewise of whole replies.
  struct Scatter {
    double received = 4 * kLeastTrain;
    double lost = 0;
    double holes = 0;
  } scatter_;

  uint64_t late_token_ = 0;
  Train late_;
  uint64_t datagrams_ = 0;
  uint32_t in_flight_ = 0;
  uint32_t request_bytes_ = 0;
  uint32_t least_train_ = 0;
};

}  // namespace tessera::transfer
