// The bottleneck through which requested data arrives: a client's downlink, or an offerer's uplink.
//
// There is no slow start. A reply leaves its sender as one burst, so the spacing at which it
// arrives is the link's rate. Requests are then spaced to that rate, each small enough for a short
// queue, with little more outstanding than the round trip needs. Heavy loss lowers the rate.
//
// A full queue or a shaper lets the start of a reply pass. So what is lost even there is the path's
// *own loss*, which no lower rate would cure, and only loss beyond that counts.
//
// A shaper that saves up credit lets a reply pass far faster than its rate. Bucket finds that out
// from the losses. One block can afford those, but a backlog must not flood the link. So in *bulk*
// there is a slow start: the rate is at most twice what has been seen to come, and after a loss
// less than comes now. New blocks that interrupt a backlog keep to that too, if it has met a loss.
#pragma once

#include <array>

#include "transfer/fetch/bucket.h"
#include "wire/messages.h"

namespace tessera::transfer {

class Link {
 public:
  // Fewer datagrams measure nothing; but half as many do on a link whose queue these would fill.
  static constexpr uint32_t kLeastTrain = 8;

  // 0: not known yet.
  explicit Link(double bytes_per_s = 0);

  // What was measured is of another path. What is in flight still counts.
  void start_over(double bytes_per_s);

  double measured_rate() const { return samples_taken_ > 0 ? measured_ : 0; }
  Duration time_for(size_t bytes) const { return pacer_.time_for(bytes); }

  // The share of datagrams that its own loss leaves.
  double passing() const;
  // It loses so many, and one by one as no full port does, that silence says little of a source.
  bool is_lossy() const;

  uint32_t request_bytes() const { return request_bytes_; }
  // The same for a source that sends no faster than this, and so in no one burst.
  uint32_t request_bytes(double bytes_per_s) const;
  // A larger reply was asked for, or pushed, before the link was known to be this slow.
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

  enum class Backlog : uint8_t { none, waiting, fetched };
  void set_backlog(Backlog backlog, Instant now);
  bool in_bulk() const { return bulk_; }
  // They were asked of a source that delivers, and have not come in time.
  void on_loss(uint32_t bytes) { period_.lost_bytes += bytes; }
  // They were asked of a source that lacks them.
  void on_denied(uint32_t bytes);
  // Something else takes this much of the link.
  void on_overhead(uint32_t bytes, Instant now);
  // They have come, or never will.
  void on_settled(uint32_t bytes) { in_flight_ -= bytes; }

  // Times one reply. Other replies' datagrams in between count too, as they shared the link.
  struct Train {
    Instant asked = kLongAgo;  // unless it was pushed
    Bucket::Supplier supplier = nullptr;
    double asked_rate = 0;
    Instant first = kNever;
    Instant last{};
    uint64_t count_at_first = 0;
    uint64_t count_at_last = 0;
    uint32_t received = 0;
    uint32_t places = 0;  // the sum of their positions
    uint32_t next_place = 0;
    uint32_t holes = 0;                // runs of datagrams that were passed over
    uint32_t timed = 0;                // of those
    uint32_t burst = 0;                // that is timed
    std::optional<uint32_t> of_start;  // received, if their positions are known

    // Of its own datagrams, in bytes a second; 0 if they are too few to tell.
    double rate() const;
  };
  // The next requests are for this one.
  void turn_to(Bucket::Supplier supplier);
  // Returns the train of its reply.
  Train on_request(uint32_t bytes, Instant now);
  // `position` is within its reply, if that is known.
  void on_datagram(Train& train, Instant arrived, std::optional<uint32_t> position = {});
  // A reply may be late because the link is far slower than assumed, so it gives the first measure.
  void on_late_datagram(const wire::DataHeader& header, Instant arrived);
  // For Bucket. Some of it must have come.
  void on_reply(const Train& train, uint32_t expected, Instant now);
  void on_train_ended(const Train& train, uint32_t expected, Instant now);
  // The same, if the sender's own uplink may have slowed it. The link is at least that fast.
  void on_slowed_train(const Train& train, uint32_t expected, Instant now);

 private:
  double window(Duration rtt) const;
  void take_sample(const Train& train);
  void update_rate();
  void review_period(Instant now);

  Pacer pacer_;
  Bucket bucket_;
  Bucket::Supplier supplier_ = nullptr;
  double measured_ = 0;
  double backoff_ = 1;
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
  std::array<float, 7> samples_{};
  uint32_t samples_taken_ = 0;
  uint64_t datagrams_ = 0;
  uint32_t in_flight_ = 0;
  uint32_t request_bytes_ = 0;
  uint32_t least_train_ = 0;
  Instant backed_off_ = kLongAgo;
  Backlog backlog_ = Backlog::none;
  bool bulk_ = false;
  bool overflowed_ = false;  // under the present backlog
  double ceiling_ = 0;       // in bulk
  struct Period {
    Instant began = kLongAgo;
    uint64_t datagrams = 0;  // before it
    uint64_t lost_bytes = 0;
  } period_;
};

}  // namespace tessera::transfer
