// One path to someone who may have blocks, and what has been learned about it.
#pragma once

#include <memory>

#include "transfer/coding/segments.h"
#include "transfer/fetch/line.h"
#include "transfer/fetch/path_estimator.h"
#include "transfer/tracking/retry.h"
#include "wire/by_stream.h"
#include "wire/channel.h"

namespace tessera::transfer {

// All that is remembered of a supplier's failures, whatever their kind and block. Feeds weighs it.
struct Backoff {
  Instant failed = kLongAgo;  // unless it has delivered since
  bool failing = false;       // Twice in a row. Once may be bad luck.
  Duration wasted{};          // Each delivery halves it.

  // One stall ends all that was asked before it, and counts once.
  void on_failure(Instant asked, Instant now) {
    if (asked >= failed) *this = {now, failed != kLongAgo, wasted + (now - asked)};
  }
  void on_delivery() { *this = {.wasted = std::min(wasted, kRetryLimit) / 2}; }
};

// The queue that a request for much has last met at a relay. Polls tell only of a new block's.
struct MetQueue {
  Duration wait{};
  Instant when = kLongAgo;

  // A relay that is avoided for its queue is tried again twice within a deadline.
  std::optional<Duration> at(Instant now) const {
    return now < when + 2s ? std::optional(wait) : std::nullopt;
  }
};

// Rates are known to within this factor.
inline constexpr double kRoughness = 2;

struct Source {
  wire::Channel channel;
  std::shared_ptr<Line> link;
  bool usable = false;  // Its owner says that it can be asked now.
  PathEstimator path;
  Duration handicap{};   // Its owner would rather it were spared.
  bool doubted = false;  // What has cut off another relay may have cut off this one.
  Duration wait{};       // of its queue, as it last told
  Instant reported = kLongAgo;
  Instant delivered = kLongAgo;  // most of a reply
  Instant sent_data = kLongAgo;  // any, asked or not
  Instant answered = kLongAgo;   // any question. What comes unasked shows only the way down.
  Instant rerouted = kLongAgo;   // What was sent before took another way.
  uint32_t bytes_due = 0;        // of all blocks
  uint32_t requests = 0;         // likewise, that stand
  MetQueue met{};
  Backoff backoff{};  // Answers to polls mend `path`, and say nothing of this.

  // Of its last replies, in bytes. Polls and a block's short last piece hardly mend this.
  double asked = 0;
  double brought = 0;
  Instant replied = kLongAgo;
  double shown_rate = HUGE_VAL;  // by their spacing
  Instant rated = kLongAgo;

  // Another client. It holds only what it claims, and its uplink may be the bottleneck.
  bool neighbour = false;
  bool parent = false;  // It has granted lanes.
  bool lied = false;    // It alone supplied a bad segment.

  bool delivers(Instant now) const { return now < delivered + 1500ms; }
  // Questions may not get there. A full relay loses some too, so its owner judges that.
  bool seems_cut() const { return doubted || (neighbour && path.misses() > 0); }
  bool by_stream() const { return is_stand_in(channel.path.remote); }
  // A stream loses nothing, so what has not come waits behind what does.
  bool holds_back(Instant now) const { return by_stream() && now < sent_data + path.margin(); }
  void note_reply(uint32_t bytes, uint32_t lacking, Instant now) {
    constexpr double kMemory = 15.0 / 16;
    asked = asked * kMemory + bytes;
    brought = brought * kMemory + (bytes - lacking);
    replied = now;
  }
  // It answers, but with a quarter at most. A path may lose half, and by chance more for a while.
  bool stints() const { return asked > 0 && 4 * brought <= asked; }
  void note_wait(Duration told, Instant now) { std::tie(wait, reported) = std::pair(told, now); }
  // How long a request would queue there, if nobody has added to the queue since it last said.
  Duration expected_wait(Instant now) const {
    return std::max(reported + std::min(wait, wire::kRequestLife) - now, Duration{});
  }
  // It has lately told of a queue, so its silence is more likely a stall than a cut.
  bool is_busy(Instant now) const {
    return wait > 0s && now < reported + std::min(wait, wire::kRequestLife) + 1s;
  }
  Duration present_rtt() const { return std::max(path.rtt(), path.best_rtt() + link->lag()); }
  // A throttle may have been lifted since, and to find out costs one request.
  bool is_rated(Instant now) const { return now < rated + 10min; }
  void note_rate(double sample, Instant now) {
    shown_rate = is_rated(now) ? std::sqrt(shown_rate * sample) : sample;
    rated = now;
  }
  // Its own uplink or path may be the bottleneck, and not the line.
  bool is_narrow() const { return neighbour || kRoughness * shown_rate < link->measured_rate(); }
  // Otherwise a relay is taken to have the rate of its port.
  double rate() const { return is_narrow() && !neighbour ? shown_rate : path.rate(); }
  Duration time_for(uint32_t bytes) const { return from_seconds(bytes / rate()); }
  // When it should answer.
  Duration cost(Instant now) const { return path.expected_time() + handicap + expected_wait(now); }
};
using SourcePtr = std::shared_ptr<Source>;

// The usable path that should answer soonest; null if none is usable.
inline Source* best_path(std::span<const SourcePtr> paths, Instant now) {
  Source* best = nullptr;
  for (const SourcePtr& path : paths) {
    if (path->usable && (best == nullptr || path->cost(now) < best->cost(now))) best = path.get();
  }
  return best;
}

// A token's low 16 bits number the request. The rest is secret from anyone off the path.
inline constexpr uint64_t kRequestNumberMask = 0xffff;

// The token of data that is sent unasked, from the session in which its sender speaks.
inline uint64_t push_token(const wire::Session& session, const ledger::Hash& block) {
  return wire::siphash(session.secret, block.bytes) | kRequestNumberMask;
}
inline bool is_push_token(uint64_t token) { return (~token & kRequestNumberMask) == 0; }

}  // namespace tessera::transfer
